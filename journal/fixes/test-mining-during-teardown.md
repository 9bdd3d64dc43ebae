# The wagmi test failed after its last assertion

**Found by** a CI run at e428d02: every subtest of `e2e/wagmi.test.ts` passed, and the test then failed with `TypeError: fetch failed`.

**Cause.** node:test runs `after` hooks in the order of their registration. The hook that kills anvil came first, and the one that stops the mining loop came after those of the proxy, the tracker and the browser.
A block that was due in between was sent to a dead node, and the loop reported that as a failure. `e2e/harness/chain.ts` had the same mistake.

**Fix.** The node owns its background jobs (`Anvil.startJob`), and aborts them before it is killed. A job that fails earlier still fails the test. No limit, timing, workload or seed changed.

**Test.** `e2e/teardown.test.ts` makes the teardown last longer than a slot. Without the fix it fails with the same error.
