# replica-5: a restart made nearly full holders delete saved versions

**Found by** the replica tester (a model). The fix of storage-7 caused it.

**How it showed.** Three holders with 92 MiB, all saved in the last 2 minutes, restarted. Once one feed grew, all three deleted every version of another.

**Cause.** Restored feeds beyond 84 MiB gave way whatever their age, so that a full directory would have room at once. That was judged to need an attacker, but six large feeds are enough, and every holder picks the same victim.

**First fix.** A restored feed gave way only if, besides, every record's `as_of` and request time was over 12 minutes behind the wall clock. A holder that restarted with a clock that fast still dropped
a version that was saved a moment ago, and so would all three if its fetcher's clock was slow. `TestFullHolderThatRestartsWithAFastClockDropsNoVersion` shows the first.

**Fix.** No wall clock takes part. The rule existed because the time between runs does not count, so a storage whose runs all end within 11 minutes expired nothing and stayed full; the tooling tester (a model) found the same of holders that restart every 2 minutes (tooling-9), whose script now passes.
Every 15 s a store of over 6 MiB or 1,024 feeds now writes one entry per earlier run (`store/run_age.go`): that run's last time, and how long ago it was at least. The next run continues from there.

**Wrong guess.** We had rejected a clock that continues from run to run, because tabs that share a storage would each advance it. An age per earlier run has no such fault: each tab overwrites it with a valid lower bound.
It applies only up to the time that it names, because that run may be a sibling tab that still writes.

**Tests.** The one above, `TestRestoredFeedsGiveWayOnlyAfterRunsThatAddUpToTheRetention` and `TestRunAgeDoesNotApplyToLaterEntriesOfThatRun`. They replace `TestRestoredFeedsGiveWayOnlyIfTheirOwnTimesAreOld`, which required the eviction.

**Cost.** A directory that its last runs filled within their last 11 minutes takes no new feed until it has been open for 11 minutes in all, however old it is. Spares take its part meanwhile. Earlier releases delete the new entries as damaged.
