# clients-3, connectors-5: the feeds of one `eth_call` changed each other's results

**Found by** the clients tester and the connectors tester (models).

**Symptom.** One peer watched a `call` that simulates `mint`, and other peers showed a total supply of 1,500 for 500, live (clients-3). A healthy call was reported as reverted when earlier calls had used the gas (connectors-5).

**Cause.** The calls of all feeds ran in order in one frame, on one state and one supply of gas.

**Fix.** In a request for several feeds, the calls of each `call` or `calls` feed run in a frame that reverts with their results.

- With Multicall3, a state override puts a 32-byte program at an unused address. It calls back into Multicall3, so the callee's `msg.sender` is the same as in a request for that feed alone.
- A deployless request uses a nested creation.
- A frame that has used three quarters of its gas returns nothing, and the batch is halved. So is one in which a token balance fails with no data, and one that a node refuses or answers without the override.
- In viem, a shared call that fails with no data is repeated at the provider.

**Options not taken.** `STATICCALL` for every batch is shorter, but fails Uniswap's quoters, which write and then revert, and each such failure uses all the gas. Halving for every failure without data was written first: plain `require` without a message is common, and would have halved the batch of every peer.

**Open.** The calls within one `calls` feed still share their gas. A shared viem read that ends with `INVALID` can make that whole feed fail, and the other reads then fail with `StaleReadError`. None gets a wrong value. The next thing to try is to divide the tab's set of reads when its feed runs out of gas; only the fetcher knows that cause today.

**Tests.** `TestFeedsOfOneEthCallDoNotAffectEachOther` on anvil, cases in `testdata/parsing-cases.json`, and `connectors-5` in `js/test/viem.test.ts`, of which the second is expected to fail. The table's case for Multicall3 has the new request and response, encoded by viem; its expected results are unchanged.

**Cost.** About 230 bytes more per `call` feed in the request and in the response. A deployless request has room for fewer feeds. On a node without state overrides each such feed gets its own request.
