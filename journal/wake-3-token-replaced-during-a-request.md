# wake-3: the rejection of a replaced token was the feed's error

**Found by** the wake tester (a model), in a browser in `mesh` mode. A regression from [the fix for computed headers](computed-header-in-the-mesh.md).

**Symptom.** A public feed's token was replaced during a request. That request's 401 gave the status `error` for 1 to 2 s. If it got no response, the feed was stale for 14 s.

**Cause.** A change of headers no longer restarts the subscription, which had aborted the request.

**Fix.** The first rejection after such a change restarts the subscription and is not shown, unless a request has succeeded in between.

**Tests.** `wake-3` in `js/test/credentials.test.ts`.

**Cost.** If the new token is wrong, the error shows one request later.

**What remains.** A request without a response lasts until its timeout, as it would without the change. Its test is expected to fail.
The page learns late which requests the Worker has open, and a restart for every change was the worse bug.
