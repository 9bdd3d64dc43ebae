# admin-2: peers that start before the tracker are live only 30 s after it (open)

**Found by** the operator tester (a model), in 6 of 6 runs. If all peers start 3 to 4 s before the tracker, no feed is live for 29 to 34 s after it listens, and up to 43 s with 20 peers. If the tracker starts first, that takes 4.6 s.

**Cause.** Two failed connections look like an outage, during which a mesh may have kept running. The peers wait 12 s for its routers to return before one founds a mesh, and the founder's claim then takes 16 s.

**Why it is open.** A new peer has the same inputs whether or not such a mesh exists, and both meshes would pay if it did not wait. The two waits could perhaps overlap. That was not tried.

**Test.** `TestPeersThatStartBeforeTheTrackerAreLiveWithinTwentySeconds` is expected to fail.
