# reads-3: a read after `getFilterLogs`, or after a watcher with `emitMissed`, was from an earlier block

**Found by** the reads tester (a model), with viem and anvil. The fix of browsers-1 was incomplete.

**Cause.** Both get their blocks from the application's transport, and were not among the observed actions.

**Fix.** They are observed too.

**Test.** Their rows of `browsers-1` in `js/test/viem.test.ts`.
