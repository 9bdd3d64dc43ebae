# retest-1, retest-2: a stream without times was taken for a replay, and a replay for a restart

**Found by** the tester of the fixes of again-1 and again-4 (a model), on real peers.

**How they showed.** retest-2, a regression against 0.4.0: a stream without times and with a version every 10 ms showed nothing for 5 s after each connection.
retest-1, also in 0.4.0: after a reconnect, a replay of 20 versions 500 ms apart moved the mesh back to version 1 in a new epoch, as live.

**Causes.** Versions at most 50 ms apart were held back as a replay for up to 5 s, and only a date could end that sooner. And three lower versions that advance for 5 s count as a restarted numbering.

**Fixes.** Without dates a burst is held back for 250 ms. A lower version without a date is no sign of a restart while the subscription is under 30 s old, has had no gap of over 1 s, and can still reach the known version:
it is at most 600 below it, or over half of it.

**Tests.** `TestBusyFeedWithoutTimesIsNotTakenForAReplay`, `TestSlowReplayWithoutTimesIsNoRestartedNumbering`, and their twins in `js/test/streams.test.ts`.

**Cost.** A replay of over 5 s still leaves the feed stale meanwhile, and other members may replace its connection as one that withholds the feed: 14 s and two more connections in a simulated run.
If a busy feed without times restarts its numbering at a reconnect, and the earlier one had not passed about 600, it is stale for up to 30 s longer.

**What remains** (`unordered-replay`). With neither versions nor times, a paced replay and a busy feed send the same messages until the replay ends. To be right for the first, every busy feed would have to be stale
for as long as a replay may last after each connection, which is retest-2 at six times the length. So each replayed content is live until the next. The same holds with versions for those above the displayed one.
