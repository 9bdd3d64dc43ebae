# A shared read equals plain viem's, or is not shared

## The problem

A feed does not send what plain viem sends. Three kinds of difference reached the application as live values:

- The caller is Multicall3, and not the address zero. A function that requires `msg.sender == tx.origin` was reported as reverted.
- A balance is the opcode `BALANCE`, which on Hedera is 10^10 times smaller than `eth_getBalance`.
- The feed can be behind a block that the application has seen.

`js/test/viem-differential.test.ts` runs seeded programs against a model node, and requires each answer to be plain viem's for a block from the highest seen one on. On 0.3.0, 22 of 24 seeds fail. With the first design below, 400 of 400 passed, and 44% of their 36,076 reads needed no request of the application.

## The caller

A client with `batch.multicall`, which is wagmi's default, sends the same call through the same contract, so nothing can differ. The options concern all other clients.

| option | why or why not |
| --- | --- |
| share nothing | Exact, but no chain without Multicall3 could share a call. |
| send reverts to the provider | Needed, but it misses a function that returns another value. |
| run each call from two contracts | Both are contracts, and neither is the origin. |
| a state override that puts a forwarder at the address zero | The caller is then right, but that address has code for every call of the feed, which changes contracts that test an unset address. Not all nodes have overrides. |
| reverts to the provider, and one comparison of a value | Built first. A function that returns 0 to everyone, and from block 9 another value to the address zero alone, failed 4 of 24 seeds: the feed's responses are those of a function that ignores its caller. |
| **share only what the application declares independent of the caller** (chosen) | Exact by default. The price is an upgrade step, so each contract that is no longer shared gets a warning. |

We first called that function undecidable and took it out of the test. That was wrong: it is undecidable only once the read is shared. It is back as `getLateOriginBalance`, and the comparison fails 5 of 24 seeds of today's test.
`callerIndependentContracts` names contracts and not functions, because a name such as `balanceOf` says nothing about another contract's code. Their reverts still go to the provider.

The comparison remains for balances, whose unit is a constant of the chain. Zero confirms only zero, because it is equal in every unit.

## Blocks that the application has seen

0.3.0 let the minimum block stand still while the feed was below it, because each block's refetch cancels the previous read. The last refetch of a burst then had an earlier state, and a monitor of 78 lines marked pages that starved.
Now the minimum always rises. A read waits for the feed if that lacks only the last seen block, which costs no request. If it lacked the one before too, the provider answers. Logs already had this rule.

Sending every read to the provider while the feed is behind would be simpler, but on a 12 s chain a page with its own block source is ahead after most blocks.
The differential test and a reading of viem found three more holes: actions imported from `viem/actions`, raw requests, and a call that returned from the provider to a feed that was behind that answer.

A test in Chromium then showed that heights are not enough: after a reorg, the application saw the replacement of the feed's block, and read the orphan's state. A feed has no block hash, but an answer must now have at least the highest seen timestamp.
A log or a receipt at the feed's height has none on most nodes, so its block is requested once; sending the reads to the provider in its place would cost two requests. 

A replacement can have the same timestamp. If the application has seen two hashes at one height, or a removed log, reads now go to the provider until the feed has a later block, which costs nothing without a reorg.
If it saw only the replacement, nothing differs from a chain without a reorg, because `BLOCKHASH` of the current block is zero. Failing closed means distrusting the feed at every seen height. We tried it on a page that refetches two calls from `watchBlocks`, for 10 simulated minutes:
its own `eth_call`s rose from 0 to 50 with blocks of 12 s, and from 0 to 300 with blocks of 2 s. That is one per block, as in plain viem, so nothing was shared. That case is assumption U11.

## The receipt that was missed once in five runs

A read after `waitForCallsStatus` sometimes had the state from before it, on a busy machine. The first guess was a race between the receipt and the read. It is none: wagmi's mock connector reports `chainId: '0x1'` in every call status, so on anvil the receipt was always discarded as another chain's.
The reproduction hid that, because the barrier of its previous write was usually still closed, or the feed had just caught up. With `waitForCallsStatus` as its only writer, 0.3.0 is wrong in 5 of 6 reads.
A receipt now counts unless both the status and the wallet name another chain. A wrong count only costs requests.

## Cost

Requests of one tab in `direct` mode in 10 simulated minutes, with a model node. It refetches two calls and a balance on each block. The default client's rows were measured with the comparison, two requests more than a declared contract needs; without the declaration it sends its calls as plain viem does.

| blocks | refetch from | client | plain viem | 0.3.0 | now |
| --- | --- | --- | --- | --- | --- |
| 12 s | `watchBlockNumber` | `batch.multicall` | 200 | 151 | 152 |
| 12 s | `watchBlockNumber` | default | 303 | 151 | 154 |
| 12 s | `watchBlocks` | `batch.multicall` | 200 | 299 | 300 |
| 12 s | `watchBlocks` | default | 303 | 299 | 302 |
| 1 s | `watchBlockNumber` | `batch.multicall` | 1,800 | 301 | 302 |
| 1 s | `watchBlockNumber` | default | 3,000 | 301 | 304 |
| 1 s | `watchBlocks` | `batch.multicall` | 1,800 | 1,500 | 2,099 |
| 1 s | `watchBlocks` | default | 3,000 | 1,500 | 2,702 |

The last two rows are the price of the rule about seen blocks: such a page can pay 1.17 times plain viem's requests.
The wagmi example with 25 blocks of 12 s, in Chromium with anvil, made 247 calls in plain wagmi, 150 in `direct` mode and 25 to 27 in a mesh of 2 or 8 tabs, against 247, 150 and 26 on 0.3.0.

## Freshness

`BlockClock` gave a new set of calls a bound on the chain's clock from the blocks of earlier sets. It lasted 10 minutes, did not survive a reload, and was late by a poll interval.
A lease now follows from the block's timestamp and the reference clock, so that class is deleted, and nothing replaces it. Before the new lease, the six lagging nodes of `js/test/viem-lag.test.ts` that are a block of 12 s or more behind all had a late mark, by 0.1 to 20 s at the first failure.
