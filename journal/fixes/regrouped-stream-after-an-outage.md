# regrouped-stream: after an outage, a feed keeps a connection of its own

**Open.** Found by `TestStreamThatKeepsFailingStaysWithinVersionLimit`, which failed at 0b1d5e2b, and in 4 of 120 runs under other draws. Its own seeds pass since unrelated changes of the draws.

**How it shows.** Three feeds had shared one connection. After 3 minutes in which the provider closed every connection, one of them has a second for good. No version is bought twice, but the provider sees more connections than `doctor` prints.

**Cause.** The first connection after the outage lacks one feed, and the holder moves that feed to the group of the next level, which serves it at once. Nothing moves a feed back when its former group has room.

**Not tried.** Merging groups, which costs a request of each moved feed's version.

**Test.** `TestStreamedFeedsShareOneConnectionAfterAnOutage`, which is expected to fail.
