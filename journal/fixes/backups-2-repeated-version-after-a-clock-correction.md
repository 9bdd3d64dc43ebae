# backups-2: `Get` returns an earlier numbering's content after a provider's clock correction (open)

**Found by** the restore tester (a model), on real processes. A relative of [upgrade-10](upgrade-10-latest-version-beside-an-old-numbering.md).

**Symptom.** A provider set its clock back, and restarted its numbering below its last version. Peers that lacked the earlier records saved the repeated numbers. Then a directory from before returned, and `Get` returned its contents. A signed feed lost its latest version after 11 minutes.

**Cause.** The provider's times order two contents of one number (`Record.IsServedAfter`), because a later request may have reached a lagging replica. Here the earlier content has the later time.

**Attempt.** If only one of two records had a provider's time over a minute after its own revision, the revisions decided. That passed the test of this bug, and made `Get` return replaced content in the opposite case,
where the provider's clock is right and the mesh that fetched the later content was slow. A device's clock is wrong more often than a provider's, so it was undone. It could not help signed records, which have no revision.

**Why the records cannot decide.** The two cases write the same records. So do a signed feed's with a correct clock, if the content with the later time really is the later one. The earlier content must then expire, or it would outlast its replacement.
Only a correct clock tells the cases apart, and only until it reaches the wrong time, which took 90 s in one of the tester's runs. Letting a time in the device's future lose until then was not tried: holders, confirmations and callers would
each order by their own clock, and a slow one would keep replaced content.

**Tests.** `TestDiskFromBeforeAProvidersClockCorrectionDoesNotReplaceARepeatedVersion` is expected to fail. `TestContentThatAMeshWithASlowClockFetchedLaterReplacesTheEarlierOne` has the opposite case.
