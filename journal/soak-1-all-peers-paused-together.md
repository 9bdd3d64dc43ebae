# soak-1: after all peers were paused together for 6 to 15 s, the mesh never rejoined

**Found by** the tester who repeated the load record (a model), in 7 of 8 pauses.

**Cause.** After such a pause each router is joining again, and its last hello still says that it has a router. The correction skipped neighbors that seemed to be routers or silent.
So each peer kept another as its uplink, and none founded a mesh.

**Fix.** A joining peer that has lost its routers tells every neighbor.

**Test.** `TestMeshRejoinsAfterAllPeersArePausedTogether`.

**What remains.** The tester's script still fails: the mesh rejoined after 26.1, 8.5 and 6.5 s, against its limit of 20. `TestMeshRejoinsWithinTwentySecondsOfACommonPause` is expected to fail.
The tester's build, which sends every such correction to all neighbors, took 6.5 to 13.5 s in 6 pauses.
