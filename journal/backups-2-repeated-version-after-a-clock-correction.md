# backups-2: `Get` returns an earlier numbering's content after a provider's clock correction (open)

**Found by** the restore tester (a model), on real processes. A relative of [upgrade-10](upgrade-10-latest-version-beside-an-old-numbering.md).

**Symptom.** A provider set its clock back, and restarted its numbering below its last version. Peers that lacked the earlier records saved the repeated numbers. Then a directory from before returned, and `Get` returned its contents.

**Cause.** The provider's times order two contents of one number (`Record.IsServedAfter`), because a later request may have reached a lagging replica. Here the earlier content has the later time.

**Not attempted,** for lack of time. A time that is in the future on the device's clock could lose to one that is not. Holders, confirmations and callers would then order by their own clocks,
and a slow one would prefer an orphan. For an unsigned record, a publish time far after its own revision shows the fast clock to every peer alike, unless the fetcher's clock was slow.

**Test.** `TestDiskFromBeforeAProvidersClockCorrectionDoesNotReplaceARepeatedVersion` is expected to fail.
