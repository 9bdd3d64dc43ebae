# app-10: the test mesh gave two users' private feeds one state

**Found by** the application tester (a model).

**How it showed.** `publish` on the feed with one token made the feed with another token `live`.

**Cause.** The test mesh kept states by the feed's id, and the real one by `getSubscriptionKey`.

**Fix.** Both use `getSubscriptionKey`, and both discard a private state with its last listener.

**Test.** `js/test/testing.test.ts`: "private feeds share a state only with equal credentials".

**Cost.** A test that publishes a private feed before a render under `StrictMode` must publish it afterwards.
