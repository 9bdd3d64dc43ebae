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

**viem.** The calls within one `calls` feed share their gas, so a read that ended with `INVALID` failed the tab's other reads with `StaleReadError`. Only the fetcher knows why a feed fails,
so a tab whose feed fails now also watches the feed without calls. If that has a later block, the failing feed's calls go to the provider for 10 minutes, and those that it answers return to the feed once.
A result after a failure with no data is not used either, because a call that catches its own lack of gas returns a wrong value. Falling back at every failure was rejected: all tabs would pay during an outage.
This costs one more feed per chain during a failure, and one request per tab and call to find the cause.

**Tests.** `TestFeedsOfOneEthCallDoNotAffectEachOther` on anvil, cases in `testdata/parsing-cases.json`, and `connectors-5` in `js/test/viem.test.ts`. The table's case for Multicall3 has the new request and response, encoded by viem; its expected results are unchanged.

**Cost.** About 230 bytes more per `call` feed in the request and in the response. A deployless request has room for fewer feeds. On a node without state overrides each such feed gets its own request.
