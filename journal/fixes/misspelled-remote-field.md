# A misspelled `signers` in the remote file restored retired keys

**Found by** the web tester (a model), by reading.

**Cause.** An unknown field is ignored, so that an earlier release obeys a later one's file. `signer` was unknown and `signers` missing, which means those of `createMesh`. A misspelled cap lifted the cap.

**Fix.** If one of the two is missing and another field is within two edits of it, it is invalid: the previous value stays, with an `error` event. A browser that has read no earlier file has no previous signers.

**Test.** `js/test/remote-config.test.ts`.

The same tester noticed that polls took `parse` and `validate` from the oldest current listener, and records from the first. Both now use the first, as the manual says; the last test of `js/test/credentials.test.ts` shows it.
