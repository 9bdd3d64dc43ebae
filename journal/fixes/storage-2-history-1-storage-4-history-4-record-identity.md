# A saved version with one holder, after a signed feed restarts its numbering

Ids: storage-2, history-1, and the signed half of storage-4 and history-4. Found by the storage tester and the history tester (both models), on real processes.

## How it showed

A provider with `trust.publicKey` restarted its numbering. All 12 reused version numbers were reported `saved` while only the root held them, and once the root had closed, `Get` returned the old content for good.
From 25 s after the restart no version was reported saved at all.

## Cause

The store had an identity and an order of its own: epoch, version and revision. A signed record has no epoch and no revision, and is ordered by its publish time. So both contents of a number had one id,
and the acknowledgements and inventories of the old one counted for the new. The new records also sorted before the old ones, and the root replicated and reported only the end of its list.

## Fix

- `store.ID` is the record's position, which has the signed time and 8 bytes of the hash. The history, acknowledgements and inventories use it, and `Find` uses `Record.IsServedAfter`.
- An acknowledgement is noted on the record that it covers, so a replacement starts with none.
- The root counts holders for all its versions, wherever they sort, and sends the one that arrived last without asking.
- A record that the root knows to be replaced is not reported saved: the event names only the version number.

A storage key has the signed time where an unsigned record has its revision. Entries of earlier releases keep their key until they expire; `testdata/entries-002b095.txt` was written by that commit.
After a rollback, the earlier release reads the new entries of signed feeds but cannot delete them.

## Options for the inventory

A list of 340 consecutive versions used to take a few bytes, and now takes about 4.5 KB.

| option | verdict |
| --- | --- |
| the whole list every 6 to 15 s | up to 6 kbit/s per feed and holder, where a router of a small mesh holds hundreds |
| a digest of the range, and the list after a mismatch | a former holder with a gap never matches |
| only the additions since the root's last confirmation (chosen) | the whole list travels once per root. A token that is new with each holding tells a holder that the root has lost its state |

## Tests

`TestRepeatedVersionNumbersOfASignedFeedAreSavedAndRetrieved`, `TestIDsFollowTheOrderAndTheContentOfRecords` and `TestEntriesOfAnEarlierReleaseAreRestoredAndExpire`.
`TestSavedContentSurvivesRandomRestartsReorgsAndDroppedMessages` checks every `saved` event against the three disks, and every `Get` against the saved publications. All 24 of its seeds fail at 002b095.
It found the last point of the fix: a new root reported a withdrawn record as saved.

## Cost

An acknowledgement grows from about 15 to about 50 bytes. A new root needs one more round trip to get a holder's whole list.
