# hooks-9: a gateway with one node of another chain showed that chain's blocks

**Found by** the hooks tester (a model). A variant of clients-12.

**Symptom.** With a third or half of the requests reaching a node of another chain, its blocks were live in every trial.

**Cause.** After a refused block, one passed check admitted any block, although another node may have answered the check.

**Fix.** The check is a deployless `eth_call` whose one response has the chain id, a block number and a timestamp. Every block must fit that position or the last accepted block, and a higher number
no longer fits an earlier timestamp. This also checks a node that denies `eth_chainId`. Once such a call has passed, a peer never falls back.

A node that refuses the call gets `eth_chainId`. After a sign of another chain, three such checks in a row must pass, and a series that fails doubles that count, up to 12. A call that fails without a refusal,
as a 403 without CORS headers does, is followed by `eth_chainId` in the next fetch and, if that passes, by one more call. An outage thus neither doubles the requests nor leaves the weaker check.

**Test.** `chainCalls` and `chainSequences` in `testdata/parsing-cases.json`, in Go and TypeScript, and `js/test/chain-check.test.ts`. The tester's gateway, extended to answer `eth_call`, showed no block of the other chain in 5 trials.

**Cost.** A node without `eth_call` costs each peer two checks, and four with two failed fetches if it gives no readable refusal. A key that gets 403 costs three requests per retry. A gateway of two chains is mostly stale.
A chain whose `NUMBER` is not its block number, and that has no ArbSys, would have its blocks refused; we know none that runs the call.

**Failed attempt.** The series of `eth_chainId` checks alone passed a wrong block in 1 of 5 trials.

**What remains, and why.** A block names no chain, and the EVM cannot read the latest block's hash. If a mixed gateway refuses `eth_call`, or a node refuses both methods, the responses can be those of a healthy node.
So can those of a second chain of nearly the same height, which look like reorgs. Only a second request for every block would tell them apart, which doubles the bill. Two tests in `js/test/chain-check.test.ts` are expected to fail.
