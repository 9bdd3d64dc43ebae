# A holder of thousands of feeds sent inventories in place of copies

Id: core-7, found on real peers by the core tester (a model).

**How it showed.** The only holder of 2,000 feeds restarted into an empty mesh on 1 Mbit/s. After 70 s, 14 of 7,394 versions had a second holder.

**Cause.** Each feed repeated its inventory at least every 6 s until a root had everything, which filled the uplink. The root's request was dropped while the peer was congested, so nothing ended the repeats.

**Fix.** A holder keeps a request that finds no room, and sends the copies when there is. Meanwhile it repeats that feed's inventory only every 10 ms times its number of feeds, at most 24 s, unless the route changes.

**Cost.** A congested holder of over 600 feeds can report that much later to a new root that is not its neighbor.

**Test.** `replication.TestLoneHolderOfManyFeedsSendsCopiesBesideItsInventories`: 0 of 2,500 feeds were copied in a minute, and now over 90% are. On real peers 6,021 of 7,303 versions had a second holder at the end of the same run.
