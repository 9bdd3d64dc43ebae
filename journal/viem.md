# Adopting the mesh in a wagmi app

## The problem

With 0.1.0 a wagmi app had to replace every read hook with `useFeed`, one feed per read. wagmi already joins a render's reads into one Multicall3 request,
so that raised one page's RPC calls from 149 to 207, and to 550 in `direct` mode. The app must keep its hooks, never pay more than before, and never share its wallet.

## Where to intercept

Decided by reading viem 2.58 and wagmi 3.7; only the chosen design was built.

| design | why or why not |
| --- | --- |
| hooks with wagmi's names | Nothing for viem alone, and each option of TanStack Query must be passed on. |
| a transport | It sees an `aggregate3` that mixes public and wallet reads, so a stale feed would delay or fail the wallet's. It cannot tell a simulation from a read, or an address from a number. `waitForTransactionReceipt` would hang on a stale block number. |
| client actions (chosen) | wagmi looks each action up on the client. An action has the ABI and the arguments, each read fails by itself, and `watchBlockNumber` can be called on arrival. |

`attach` wraps `config.getClient`, so the app keeps its `transports` and wagmi's default batching, which `createConfig({ client })` would drop.

## How reads are grouped

Requests per 12 s block for the example's five public reads and the block number, by arithmetic at 1.1 per feed in the mesh and a poll every 4 s:

| design | `direct`, per tab | `mesh`, all tabs | against it |
| --- | --- | --- | --- |
| a feed per read, without batches | 18 | 6.6 | Grows with the reads, and the hooks show different blocks. |
| one feed of all calls, listed by the app | 3 | 1.1 | The list does not fit in ten lines, and every tab downloads every page's reads. |
| one feed of the tab's current reads (chosen) | 3 | 1.1 per distinct set | A new read changes the feed. |

The chosen design bounds the worst case: a tab with a set of its own pays 1.1 per block, where plain wagmi pays about 5. The block number is in the same feed, so the
refetches that it triggers are answered from that block at no cost. It needed the query `calls`, because a nested `aggregate3` does not work on a chain without Multicall3.
Batches of feeds were not yet available; a feed per read in batches would let tabs with different sets share, and has not been measured against this.

Arguments other than addresses are private unless their function is named. A typed amount would otherwise be published, and give the tab a new feed at each keystroke.

## Measurements

`e2e/wagmi.test.ts`: real sockets, headless Chromium and anvil, with a load average of 30 to 45 on 32 cores. The four sites run at the same time on one chain. Calls are counted once all tabs show values.

| blocks | plain, 2 tabs | `direct`, 2 tabs | `mesh`, 2 tabs | `mesh`, 8 tabs | note |
| --- | --- | --- | --- | --- | --- |
| 25 of 12 s | 244, 249, 247 | 150, 150, 150 | 27, 27, 29 | 28, 27, 27 | the mark showed 0.4 to 0.9% of the time in `mesh` mode, and never in `direct` |
| 20 of 12 s | 197, 197 | 120, 120 | 22, 21 | 23, 22 | |
| 10 of 3 s | 80, 79 | 20, 20 | 13, 10 | 13, 11 | the test's default |
| 10 of 3 s | 79 | 20 | 11 | 10 | on 2 cores |
| 10 of 3 s | 56 | 20 | 10 | 10 | viem 2.21.0, wagmi 2.12.0 and React 18, the oldest allowed |

From navigation to all values: plain 0.2 to 1.2 s, `direct` 0.2 to 1.3 s, the first tab of a mesh 2.2 to 4.9 s, and later tabs 0.5 to 1.5 s, with the exception below.
`viem.js` is 5.5 KB with brotli, and is not part of the base download. The query `calls` adds 3.7 KB to that.

## What failed

- With 12 s blocks, one of eight tabs took 14 to 18 s in every run. It opened during the feed's first periods, in which the mesh has not yet bounded the publish times:
  in one trace all tabs were stale for 14, 6 and 3 s around the second to fifth block. The wait remains. The read's timeout was viem's 10 s, which made the wait an error, and is now a block longer.
- `callContract` first gave a copy of the feed its own id and decoder. Tests with a scripted Worker passed, but the real engine accepts one subscription per feed, so the encoded call
  beside it was an `error`. It is now a view of that subscription.
- The block watcher first reported only higher numbers, as viem's does. One forged high number would have stopped all refetches for good, without a mark.
