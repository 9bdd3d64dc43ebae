# A late first hello restored a neighbor's former role

Found by the overlay developer (a model), when other changes gave `TestAMeshHasOnlyDirectLinksAfterASplit` new draws.

**How it showed.** In a mesh of six, two routers kept a relayed link for good after a split. One of them took the other for a joining peer, so it neither routed through it nor dialed it.

**Cause.** A relayed link has no handshake, so a hello with count 1 on a ready link meant that the other side had started over. But links reorder. The neighbor had become a router between its first two hellos, and the first arrived last.

**Fix.** Only a second hello with count 1 is a restart.

**Test.** `TestOnlyARepeatedFirstHelloRestartsARelayedLink`.

**Cost.** If the first hello never arrived and the neighbor then starts over, its link waits for a timeout and is opened once more.
