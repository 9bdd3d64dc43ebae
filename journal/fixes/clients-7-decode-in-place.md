# clients-7: a `decode` that changed its argument spoiled the stored value

**Found by** the clients tester (a model).

**How it showed.** After a reload, 258 showed as 33619968.

**Cause.** The application's functions got the array that was then stored and compared.

**Fix.** `verify` and `decode` each get a copy.

**Test.** "a decode function that changes its argument" in `js/test/version-floor.test.ts`.

**Cost.** A copy of the content for each call.
