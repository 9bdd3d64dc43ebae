# retest-3: one slow step made a replay count as lag

**Fixed for close publications. For pages the bill is bounded, and the feed is still stale.** **Found by** the tester of the fixes of again-1 and again-4 (a model), on real peers.

**How it showed.** A quiet feed was never live, and the mesh received its replay on 7 to 9 connections. The replay was paced and had two versions that were published 300 ms apart, or came in pages 1.5 s apart. 0.4.0 was stale too, on fewer connections.

**Cause.** Each step of a replay had to take at most 1 s and be four times as fast as its publish times. After one that was not, the age of the versions counted as lag, and the next connection failed at the same step.

**Fix.** A slow step of at most 1 s continues a replay for 5 s after a fast one. No heartbeat confirms the feed meanwhile.

**Test.** `TestTwoClosePublicationsInAPacedReplayAreNoLag`, and the paced replay of `js/test/streams.test.ts`.

**Cost.** A busy provider that lags and replays is recognized up to 5 s later, for the other feeds of its connection.

**Open** (`paged-replay`). A provider that lags by minutes sends the same messages as the first two pages: old versions, a pause, and a further old one. Taking that for a replay would let heartbeats confirm
its outdated version until the next, which is worse than a stale feed. The last version of the first page is also live until the second arrives. `TestReplayInPagesIsNoLag` is expected to fail.

## The bill of a replay in pages

**Cause.** Its lag made each connection count as behind, and the feed as stalled. Both led to a further subscription, with the same messages.

**Fix.** A late version from before its subscription, within 30 s of the first data and after a step at the speed of a replay, no longer ends the connection. The feed is requested
again once, because the pause may have been an accident, and no more if that replay ends at the same version. Leases are unchanged.

**Test.** `TestReplayInPagesIsRequestedAgainOnlyOnce` (3 subscriptions with one close by the provider, 8 before) and `js/test/streams.test.ts` (2, and 7 before).
In the tester's run on real peers, the mesh received the replay 3 times in 116 s. It had 6 in 36 s and 8 in 186 s.

**Cost.** That is one replay more than 0.4.0, which never repeats. A provider that replays and does lag keeps its connection for up to 30 s longer, and a quiet one until its next version. Its feeds are stale meanwhile.
