# state-3, lead-2: one changed bit dropped a private feed's floor

**Found by** the state tester (a model). The start epoch was a suspicion from the code, and a unit test confirmed it.

**How it showed.** With one bit of an owner tag changed, the peer started without an error and showed version 491 after 501.

**Cause.** The checksum covered the record and the epoch. A tag that did not match was taken for another user's. Neither the time of the write nor the start epoch had a checksum.

**Fix.** The checksum covers the key, the epoch, the record, the tag and the time. The start epoch has its own, which also identifies the entry if its key has changed.
Entries of earlier releases are told apart by their length, and get the new checksum with their next write.

A page has two copies of each floor, in IndexedDB and in `localStorage`, and takes the higher, so damage to one lowers nothing. It now ignores and reports a row whose position is malformed.
A checksum in those items would make them unreadable to the open tabs of earlier releases, which would then overwrite them with lower floors.

**Test.** `TestNoChangedByteAltersAFloorOrTheStartEpochWithoutAnError` changes each byte of each key and value. `js/test/page-floors.test.ts` damages a row.

**Cost.** 24 bytes per feed.
