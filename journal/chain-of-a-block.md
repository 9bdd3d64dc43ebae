# Which chain a block belongs to

## The problem

`eth_getBlockByNumber` names no chain. 0.3.0 checked the node before the first request, and then accepted any block whose number was plausible for its timestamp.
Three tests showed another chain's block as live: a URL that leads to two chains of nearly the same height, a gateway of several chains that denies `eth_call`, and a node that denies both checks.
The cause is common: the check was about the URL, and each request to a URL can reach another node. Five states and two counters (249 lines in Go, 87 in TypeScript) only made a mistake less likely.

## Options

| option | why or why not |
| --- | --- |
| `block` as one `eth_call` | One request that names its chain, but the EVM cannot read the block's `hash` or `gasUsed`, and the feed ids would change. |
| a JSON-RPC batch of the block and `eth_chainId` | Providers bill both calls on every fetch, also on a 12 s chain. A gateway may send its elements to different nodes, and some proxies refuse batches. |
| a tighter bound on the block number | Two chains can have the same height and rate. |
| `eth_call` at the block's number | Another chain has that number too. |
| `eth_call` at the block's hash, for every block | Exact, at 2 requests per block. That breaks the cost promise. |
| **the same, only for a block that links to no known one** (chosen) | A hash commits to its parent, so a child of a checked block needs no request. |

Only the chosen design was built.
Calls at a hash are EIP-1898. The Graph's indexer needs it, which is why the trackers of several node implementations have closed requests for it.

## The rule

A block counts if it or its parent is a known block, and otherwise after an `eth_call` at its hash has returned the declared chain id and the block's number. There is no fallback.

- **Other peers' checks.** The fetchers of a mesh rotate, so the feed's record counts as checked, but only once the feed has been live in this run: storage may hold a record that 0.3.0 did not check.
  At first each peer also had to pass one check of its own. With six native peers and visits of 72 s, a balance then cost 1.66 and 1.72 requests per update in 10 minutes, and now 1.36, with no check among them (one run; its ordinary requests rose from 52 to 68, which was not traced).
- **Skipped blocks.** A check after a skipped block is capped and counted, but not charged to the ledger: at least two versions were published for those two requests.
  That was first applied to sampled chains too, which was wrong: their updates are their samples, and each cost 1.99. Charged, a chain of 1 s blocks costs 1.40 per period in 10 minutes, is live throughout, and shows 210 of 300 samples.
- **Small caps.** With one request a minute, the check never had a token, and each later block was unlinked again. A check that the cap refuses now replaces the next request,
  and the earlier block is then delivered with its age, and so as stale. Borrowing the next token would have exceeded a hard cap.

## Cost

Requests of a mesh of three native peers and a tab for `block`, checks included. Each row is one run of 60 or 80 s on real sockets against a mock node, on a loaded machine. The live times also have the effect of the new leases, and the requests include each peer's own first check.

| declared and real block time | 0.3.0 | now | per block now | live, before and now |
| --- | --- | --- | --- | --- |
| 2 s, 2 s | 44 | 44 | 1.10 | 100%, 100% |
| 200 ms, 2 s | 40 | 42 | 1.05 | 100%, 100% |
| 2 s, 1.5 s | 44 | 53 | 0.99 | 100%, 100% |
| 3 s, 1 s | 36 | 80 | 1.00 | 90%, 100% |
| 4.83 s, 500 ms | 26 | 54 | 0.34 | 76%, 100% |
| 250 ms, 250 ms | 30 | 48 | 0.20 | over 80%, 100% |

With anvil, 12 s blocks and a tenth of the answers from a lagging replica (`e2e/chain.test.ts` for 10 minutes, 49 blocks, one run each), `block` cost 66 requests on 0.3.0 and 68 now, 6 of them checks in both, and a balance 57 and 65.
In `direct` mode a tab on a sampled chain pays two requests per poll.

The simulator's provider has no checks, so its scenarios do not show this cost.

## What remains

A chain that forks from the declared one has a first block whose parent is known. A URL that moves to it at exactly that block looks like a reorg, and only a check of every block would tell them apart.
A node that ignores the hash and answers for its latest block passes if that has the same number.

## Native balances

On Hedera the opcode `BALANCE` has 8 decimals and `eth_getBalance` 18, so a balance was 10^10 times too small. The same mechanism compares one balance with `eth_getBalance` at its block, once.
Zero is equal in every unit, so it confirms only zeros. A difference is an error: deriving a scale would be a guess, and a list of chain ids would be outdated.

The first version left `balanceOf` in `calls` unchecked, as "what the EVM sees", although the manual called it a native balance. Checking it would have failed the whole feed of a viem page on such a chain,
so `isOpcode` asks for the unchecked value by name. viem's shared reads use it, and make [their own comparison](shared-reads-equal-plain-viem.md).

## Gas

`batch` sent 30,000,000 gas by default, which a node with a lower cap refuses. It now sends gas only if `gasLimit` is declared. The number stays in the feed id.
