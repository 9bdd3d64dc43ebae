# ops-4: a `Mesh` without a state directory kept the content of every feed

**Found by** the operations tester (a model).

**How it showed.** 306 MiB of live heap after 3,000 closed feeds of 100 KB.

**Cause.** The store in memory kept each whole record until `Close`.

**Fix.** Beyond 16 MiB the oldest records keep only their announcement, which is the floor. An owner tag now covers the announcement, which has the content's hash, so it still tells users apart.

**Test.** `TestMemoryStoreKeepsEveryFloorAndOnlyTheLatestContents`.

**Cost.** Such a feed has no `Cached` value when it is subscribed again. Each floor still takes about 300 bytes.
