# web-9, web-10: the previous user kept the next one's private feed from loading

**Found by** the web tester (a model).

**Symptom.** The next user stayed `loading` if his version rose and then stayed one below the stored one (web-9), or for the previous user's `Retry-After` if the token was in `fetch` (web-10).

**Cause.** A sequence that had advanced once counted as a lagging replica for good. A delay was keyed without the `fetch` function.

**Fix.** A sequence that has not changed for a minute counts as a response that does not change. A private source's `fetch` is part of a delay's key.

**Test.** `web-9` and `web-10` in `js/test/credentials.test.ts`.

**Cost.** A new `fetch` function for the same user sends one request within a `Retry-After`.
