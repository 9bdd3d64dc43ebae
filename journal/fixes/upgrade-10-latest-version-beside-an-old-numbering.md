# upgrade-10: an old directory made holders delete the latest saved version

**Found by** the upgrade tester (a model), on real processes. **Fixed**, except where a fast clock makes two numberings look like one.

**Symptom.** Holders with a mesh epoch stopped, and others saved later versions with 0.2.0, in epoch 0. After the upgrade one old holder returned.
With nobody watching, `Get` of the latest version failed 11 minutes later, in 9 of 9 unsigned feeds.

**Cause.** The next id superseded a version, unless that had the highest revision (record-1). Most records of 0.2.0 have no revision, so the old epoch won.
The core's test network showed the same loss with a higher version in the same epoch, after a rollback to 0.2.0, and with revisions from a fast clock.
A root also took a missing revision for a very old one, and did not copy the version. Versions that 19648b5 saved have revisions, and were exposed only by a fast clock.

**Fix.** A version's retention starts only once a record is known to have been served after it (`store/latest_candidates.go`). Browsers run the same store.

- Publish times decide, then `as_of`. For one version number, the order of `Get` does, so an orphan does not outlast its replacement.
- Without times, a record of 0.2.0 is superseded only by the next number of its epoch, or by a record that was fetched after the holding was opened. The wall clock can only delay that.
- A root always copies a holder's last record once, and reports no later version while that record is a candidate for the latest.

**Tests.** `internal/core/foreign_numbering_test.go` and `internal/core/store/latest_candidates_test.go`.

**Cost.** Until a feed without times is watched again, holders keep each version of 0.2.0 that precedes a gap. A record with a wrong time in the future stays until that time is passed. A returning holder sends one more record per feed, and all its unexpired records of 0.2.0.

**Wrong first tries.** Letting any dated record supersede one of 0.2.0 still lost a feed without times after a rollback, on real processes. The copy of a returning holder's last record made the root's history look young, so the root copied all the expired ones. That copy now counts as expired.

**A clock that was ahead.** In a feed without times, an old mesh whose clock was ahead by more than the pause between the meshes still won, by ids and by revisions. So did the signed records from before a provider
set its clock back. One mesh with correct clocks writes the same records when the provider changes its numbering, so holders now keep both (`store/other_numbering.go`).
A version stays while each successor has a lower number, another epoch, or a gap in its numbers and of over 10 minutes in its times. A successor whose time is within a minute of the holder's wall clock at its first receipt ends that.
In a feed with reorgs only a lower number counts, so that no orphan outlasts its replacement. A history that was given no wall clock, as in the older tests of the store, keeps the earlier rule.

`TestDiskOfAFastClockDoesNotExpireTheLatestVersionWithoutTimes`, `TestDiskFromBeforeAProvidersClockCorrectionDoesNotExpireTheLatestSignedVersion` and `store/other_numbering_test.go` fail without it.
This part was shown on the core's test network only. A holder keeps up to 8 more versions per feed, until the feed is watched again, or for longer while the feed's clock differs from the holder's.

**What remains.** The old numbering is still taken for a continuation in three cases: it has the same epoch, higher numbers and times within 10 minutes of the latest version's; it has higher numbers in a feed with reorgs;
or it returns in the very minute that its clock had reached. Those are the records of one ordinary numbering, whose versions must expire.

`TestDiskOfAFastClockThatResemblesAContinuationDoesNotExpireTheLatestVersion` and `TestDiskFromBeforeASmallClockCorrectionDoesNotExpireTheLatestSignedVersion` are expected to fail.
