# retest-4: after Back, a `fetch` option that ignores `init.cache` is stale until well after `load` (open)

**Found by** the tester of the disk fixes (a model). A regression from the fix of tabs-8, which stays because it keeps another user's response from showing.

**Symptom.** With an image that took 25 s, the first live value came after 36 to 47 s.

**Cause.** Every poll fails until `load`, and the backoff outlasts it. Holding the first request until `load` would end the backoff.

**Not tried.** `retest-4` in `js/test/http-cache.test.ts` is expected to fail.
