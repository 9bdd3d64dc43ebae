# retest-3: one slow step made a replay count as lag

**Fixed for close publications, open for pages.** **Found by** the tester of the fixes of again-1 and again-4 (a model), on real peers.

**How it showed.** A quiet feed was never live, and the mesh received its replay on 7 to 9 connections. The replay was paced and had two versions that were published 300 ms apart, or came in pages 1.5 s apart. 0.4.0 was stale too, on fewer connections.

**Cause.** Each step of a replay had to take at most 1 s and be four times as fast as its publish times. After one that was not, the age of the versions counted as lag, and the next connection failed at the same step.

**Fix.** A slow step of at most 1 s continues a replay for 5 s after a fast one. No heartbeat confirms the feed meanwhile.

**Test.** `TestTwoClosePublicationsInAPacedReplayAreNoLag`, and the paced replay of `js/test/streams.test.ts`.

**Cost.** A busy provider that lags and replays is recognized up to 5 s later, for the other feeds of its connection.

**Open** (`paged-replay`). A provider that lags by minutes sends the same messages as the first two pages: old versions, a pause, and a further old one. Taking that for a replay would let heartbeats confirm
its outdated version until the next, which is worse than a stale feed. A backoff for connections that end at the known version would lower the bill, and was not tried. `TestReplayInPagesIsNoLag` is expected to fail.
