# replica-5: a restart made nearly full holders delete saved versions

**Found by** the replica tester (a model). The fix of storage-7 caused it.

**How it showed.** Three holders with 92 MiB, all saved in the last 2 minutes, restarted. Once one feed grew, all three deleted every version of another.

**Cause.** Restored feeds beyond 84 MiB gave way whatever their age, so that a full directory would have room at once. That was judged to need an attacker, but six large feeds are enough, and every holder picks the same victim.

**Fix.** A restored feed gives way only if, besides, every record's `as_of` and request time is over 12 minutes behind the wall clock. A record with neither counts as new.

**Options.** Without any such rule, a browser whose tabs all close within 11 minutes would stay full for good. A clock that continues from run to run would need no wall clock, but tabs share one storage and would each advance it.

**Test.** `TestRestoredFeedsGiveWayOnlyIfTheirOwnTimesAreOld`. It replaces a test that required the eviction.

**Cost.** A directory whose last runs filled it with records without such times saves nothing new for 11 minutes after a start. A restarted holder with over 84 MiB whose clock is over 12 minutes fast can still drop a recent version.
