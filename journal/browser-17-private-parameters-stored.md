# browser-17: a private feed's parameters stayed in IndexedDB

**Found by** the browser tester (a model).

**How it showed.** The key of the row had the user's address in plain text.

**Cause.** The storage key was the feed's id, which lists its parameters.

**Fix.** A private feed is stored under a SHA-256 hash of that key. Opening the database moves all private rows of earlier releases to
hashed keys, and reads cover both keys, so a move that fails loses no floor.

**Test.** "the parameters of a private feed are not stored" in `js/test/version-floor.test.ts`.

**Cost.** About 3 KB of download, because WebCrypto is missing on pages without TLS. After a rollback, an earlier release does not find the
floors of private feeds. Someone who can read the profile can still test a guess of the parameters.

The page tester (a model) showed that loss after a rollback as page-9. Commit 002b095 reads only the plain key, which is the leak, so no release
can keep both. A test of it in `js/test/version-floor.test.ts` is expected to fail.
