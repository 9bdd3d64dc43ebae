# operations-5, clients-10: `fetchDirect` at page load used the bundle's retired signers

**Found by** the operations tester (a model).

**How it showed.** While the remote file was loading, a proof with the current key was refused and one with the retired key accepted.

**Cause.** `fetchDirect` and private feeds did not wait for the first read of the file.

**Fix.** For an oracle both wait for it, as public subscriptions do.

**Test.** "an oracle's fetchDirect and private feed wait for the file" in `js/test/rollout.test.ts`.

**Cost.** Up to 2 s for an oracle's first request in a page with `remoteConfigUrl`.

**Rejected options and wrong guesses.** Using the stored signers until then misses a first visit, and a rotation since the last one.
