# calls-1: finalized blocks were never live if the node sent `Date` (partly fixed)

**Found by** the tester of the `Get` fixes (a model), with `blockTag: "finalized"` and a `maxIntervalMs` below the blocks' age.

**Cause.** The lease took a block whose timestamp was over the longest interval behind `Date` for overdue. The rule for the device's clock exempted a source that is delayed on purpose, and the rule for `Date` did not.

**Fix.** Both exempt it once its publish times have advanced, in Go and TypeScript. A stall still shows when the longest interval has passed since the block's first receipt. Test: the shared case `calls-1`.

**What remains.** Until the first advance, up to 6.4 minutes on mainnet, the responses are those of a node that is stuck, and the feed is stale. `TestFirstFinalizedBlockWithALongestIntervalIsLive` is expected to fail.
