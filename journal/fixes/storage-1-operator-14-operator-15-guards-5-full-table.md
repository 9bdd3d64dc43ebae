# storage-1, operator-14, operator-15, guards-5: unwatched feeds filled the table for good

**Found by** the storage, operator and guards testers (models).

**How it showed.** After 8,192 feed ids, from plain use, four redeploys or 1.5 MB from a visitor, `Subscribe` failed, the peer did not start, and feeds rooted at it stayed `loading` for everybody.

**Cause.** Watched, relayed and held feeds shared one limit, and a feed's latest version never expired.

**Fix.** Each has its own limit, and a held feed without a version in the retention gives way. [Capacity](../capacity.md) has the rules and the options.

**Tests.** `capacity_test.go` in `core` and in `core/store`. `TestFullStorageOpensWholeAndWorks`, `TestInventedFeedsNeitherBlockNorEvictRealOnes` and
`TestInventedSubscriptionsGiveWayToOtherNeighbors` fail with the shared limit.

In Chromium, after 13,000 invented feeds and a reload of all three tabs, three new feeds were live and saved within 14 s, against 8 s without them.

**Cost.** A peer can now have about 29,000 entries where it had 8,192. The stored format is unchanged.
