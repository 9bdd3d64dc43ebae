# hooks-6: the check of the chain stopped or taxed sources that had worked

**Found by** the hooks tester (a model). Regressions from the fix of clients-12.

| symptom | cause | fix |
| --- | --- | --- |
| No blocks behind a proxy with an allow list | Only the codes -32601 and -32004 meant a missing method | So does a message that says it. After HTTP 403 or 405 the block is requested; if that fails too, the key was at fault and the check is due again |
| Every second block of a fast chain was refused | The bound ignored `maxVersionsPerSecond`, and that timestamps count whole seconds | It uses both |
| `doctor` failed with a cap under 2 | The check had used the only request | A warning says that no block was observed |

**Tests.** `chainChecks` and `chainSequences` in `testdata/parsing-cases.json`, and `TestCapThatAllowsOnlyTheCheckOfTheChainIsNoFailure`.

**Cost.** A key that gets 403 costs three requests per retry (see hooks-9). A passing 403 for both checks leaves the node unchecked.

**Not fixed.** The check and the first block are two requests. With a cap under 2 the first `fetchDirect` of a mesh rejects, and with one under 3 a peer's first block can take a minute.
The alternatives exceed a hard cap, use the request that is reserved for `fetchDirect`, or show an unchecked block.
`hooks-6` in `js/test/chain-check.test.ts` is expected to fail.
