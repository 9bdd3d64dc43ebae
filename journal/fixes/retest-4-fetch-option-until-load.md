# retest-4: after Back, a `fetch` option that ignores `init.cache` was stale until well after `load`

**Found by** the tester of the disk fixes (a model). A regression from the fix of tabs-8, which stays because it keeps another user's response from showing.

**Symptom.** With an image that took 25 s, the first live value came after 36 to 47 s.

**Cause.** Every poll fails until `load`, and the backoff outlasted it.

**Fix.** `load` ends a backoff that this refusal has caused, so the next poll follows within 1 s.
Holding the first request until `load` was rejected: only a call shows whether a function reads `init.cache`, so every correct one would wait too.

**Test.** "retest-4: after Back" in `js/test/stuck-replica.test.ts`.

**What remains.** Such a function has no value before `load`. One that adds a unique parameter and one that adds a constant one both return a response with another URL, and only the second gets the previous user's.
The page cannot see the URLs that earlier pages requested, so it must refuse both. `retest-4` in `js/test/http-cache.test.ts` is expected to fail. In `mesh` mode the core's retry, after 5 to 10 s, is unchanged.

**Replaced** by the nonce of [fresh-responses.md](../fresh-responses.md), which closes what remained.
