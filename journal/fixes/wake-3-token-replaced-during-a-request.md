# wake-3: the rejection of a replaced token was the feed's error

**Found by** the wake tester (a model), in a browser in `mesh` mode. A regression from [the fix for computed headers](computed-header-in-the-mesh.md).

**Symptom.** A public feed's token was replaced during a request. That request's 401 gave the status `error` for 1 to 2 s. If it got no response, the feed was stale for 14 s.

**Cause.** A change of headers no longer restarts the subscription, which had aborted the request.

**Fix.** The Worker reports a request that is open at the change, and the page then restarts the subscription, unless the feed is batched.

**Failed attempt.** A restart after the first rejection: the core kept the rejection, and the error lasted for 5 s.

**Tests.** `wake-3` in `js/test/credentials.test.ts` and `js/test/wasm-conformance.test.ts`.

**Cost.** A change of headers during a request discards the feed's election, as every change once did.
