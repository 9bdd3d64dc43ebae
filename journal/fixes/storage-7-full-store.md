# storage-7: unwatched feeds filled the 96 MiB

**Found by** the storage tester (a model).

**How it showed.** After 1,000 feeds of 100 KiB had each been watched once, a watched feed's versions were not saved, or were saved and then not found. Idle holders uploaded 450 kbit/s or more.

**Cause.** The largest history gave way, which was the watched feed's. A root asked for every listed version that it lacked, and evicted it again.

**Fix.** No version gives way within its retention, part of the store is kept for feeds that change, and a peer asks for a copy only if it has room. See [capacity](../capacity.md).

**Tests.** `TestFullHoldersAreSilentAndSaveWatchedFeeds`, and `TestNoVersionGivesWayToAnotherFeedWithinItsRetention` in `core/store`.
The first had 20 KB versions at first. Four such feeds nearly fill the modelled uplink of three tabs, and with 80 kbit/s of unanswered inventories one was late, so it has 4 KB.

**Cost.** A holder whose root is full repeats its inventory every 6 s, not 15 s. A feed that exceeds the store by itself now has unsaved versions, where it had saved ones that were dropped early.
