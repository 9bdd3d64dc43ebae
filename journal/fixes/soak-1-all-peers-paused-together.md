# soak-1: after all peers were paused together for 6 to 15 s, the mesh never rejoined

**Found by** the tester who repeated the load record (a model), in 7 of 8 pauses.

**Cause.** After such a pause each router is joining again, and its last hello still says that it has a router. The correction skipped neighbors that seemed to be routers or silent.
So each peer kept another as its uplink, and none founded a mesh.

**Fix.** A joining peer that has lost its routers tells every neighbor.

**Test.** `TestMeshRejoinsAfterAllPeersArePausedTogether`.

## The slow rejoin

The tester's script then rejoined after 26.1, 8.5 and 6.5 s, against its limit of 20. The tester's build, which sends every such correction to all neighbors, took 6.5 to 13.5 s in 6 pauses.

**Cause.** It was not the correction: in the traced run, all tabs had dropped their uplinks after 1 s. No tab is alone on the tracker then, so only the draw founds a mesh. It expects 0.8 founders per attempt, so over 40% of the attempts have none, and that run had no founder for 25 s.

**Fix** (`drawFounderFraction`). For 30 s after a pause, a tab that no router has answered doubles its chance after the third attempt, and again after the fourth. Other tabs draw as before.

| tabs; simulated, 2% loss, 300 pauses of 15 s | some tab not joined after 20 s, before | after | longest, before | after |
| --- | --- | --- | --- | --- |
| 3 | 0 | 0 | 18 s | 15 s |
| 6 | 23 | 0 | 30 s | 18 s |
| 12 | 55 | 14 | 40 s | 33 s |

Doubling one attempt later left 11 and 33 slow runs, and a third doubling changed nothing. Real peers were not run again.

**Test.** `TestMeshRejoinsWithinTwentySecondsOfACommonPause`.

**Cost.** More pauses end with several founders, whose meshes merge.

**What remains.** In the three slow runs that were traced, several tabs had founded a mesh. After their merge most routers had no share until a new claim ended, 12 s or more later. No fix was tried, because that wait is what keeps two meshes from paying together.
`TestEveryTabRejoinsWithinTwentySecondsOfACommonPause` is expected to fail.
