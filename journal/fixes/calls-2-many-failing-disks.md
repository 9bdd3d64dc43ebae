# Nothing was saved among many failing disks

Id: calls-2, from the project's known issues. It also failed `TestRootDialsPeersWithStorageWhenItsNeighborsDisksFail` with 12 tabs, once the removal of the root checks had changed its draws.

**Cause.** A neighbor names its 8 routers closest to the feed, so a working disk that is further away was never dialed. Failing neighbors also used up the 16 candidates for spares.

**Fix.** Every second search uses a random key, and a failing holder does not count as a candidate. It costs nothing while disks work.

**Test.** `replication.TestRootFindsThreeWorkingDisksAmongManyThatFail` was an expected failure, and passes at six salts.
