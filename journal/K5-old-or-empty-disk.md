# A peer with an old or empty disk showed a version below one that it had shown

Id: K5, from the project's earlier records. The history tester (a model) reproduced it on a side of a partition and in a rolling restart.

A first value waited for a current record for only 5 s from the subscription, which a slow join uses up. The test for "current" also trusted the record's due time, which a side without a provider keeps postponing.

The wait now has no limit while the peer has not joined or its share is under 1, and the record must then have been confirmed, or be leased, after the peer's start. With the whole share it ends after 20 s, the longest request and a delivery: no peer is fetching then.

Tests: `TestRestartedPeerOnAnOutdatedSideShowsNoEarlierVersion`, `TestOutdatedValueIsShownIfNoPeerFetches`.
Cost: a new watcher on a side that cannot fetch has no value until the split ends. A restored value over 5 s old shows after 20 s in place of 5 if the provider is down and no peer has the feed.

## What remains

A peer that cannot reach the mesh shows its stored value, although that may be from an old copy. Take one peer that stopped at version 48, and another that went on to 71 and whose disk was then rolled back to 48.
Both start offline from the same bytes, so any rule shows 48 on both or on neither, and the first is the documented offline start. A file's change time would reveal `cp`, but no snapshot, and any `chmod` would trip it.
`TestOldDiskOfAnOfflinePeerShowsNoEarlierVersion` is expected to fail.
