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
can keep both, not even for a feed without parameters, whose `key` may name the user. Any row from which that release takes a floor has the plain key, and it reads no other storage for one, so no fix exists that keeps the parameters off the disk. A test of it in `js/test/version-floor.test.ts` is expected to fail.

The web tester (a model) noted that a private row of 0.1.0 stayed under its hashed old key, and so was the floor of every later endpoint. It is now moved to the first endpoint that reads it, as a public row is.
That read waits for the move to hashed keys, which would bring the deleted row back. Test: "a private row of release 0.1.0 is the floor of the first endpoint only".
