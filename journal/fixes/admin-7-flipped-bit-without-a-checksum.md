# admin-7: a flipped bit in a `state.db` of 0.2.0 showed content under another version (partly fixed)

**Found by** the operator tester (a model), once in about 1,500 damaged databases.

**Cause.** 0.2.0 stored no checksums. An entry gets one with its first write by this release, and until then only its content was checked, against its hash.

**Fix.** The store verifies the fetcher's signature of an entry without a checksum, and a mismatch is the same error as a wrong checksum. 0.2.0 copied the records of 0.1.0 to new ids, so the signature may name either id.

**Test.** `TestFlippedVersionInAStateOfRelease020IsAnError`.

**What remains.** A provider's record has no such check, because an intact one also fails it after a change of `signers`, and must then stay the floor. `TestFlippedVersionOfAProvidersRecordOfRelease020IsAnError` is expected to fail.
