# load-2: a signed feed went back after the provider had corrected its clock

**Found by** the load tester (a model), on real processes.

**Symptom.** The provider set its clock back by 55 s during a split. A watcher that showed version 1019 then received 1014, the last from before the step, and showed it in a new epoch, marked stale.

**Cause.** Signed records are ordered by publish time, and a later one was enough for the display to lower its version.

**Fix.** A lower version must also have been requested after the displayed one was served or, for a restored value, have been current after the restore.

**Test.** `TestRecordFromBeforeAClockCorrectionDoesNotLowerTheVersion`.

**Cost.** A restarted numbering whose first request overlaps the last of the old one shows one request later. Trees still keep the record with the later time, so the feed is stale until the provider's clock has passed it (`K24-times-behind-date.md`).
The time of a request is unsigned, so a modified relay can still present such a record as a new numbering.
