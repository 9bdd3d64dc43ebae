# Routers stayed on the tracker for a minute after the mesh had grown

**Found by** `TestSignalingLoadIsBounded`, which had 101 of 1,000 tabs on the tracker for a limit of 100, after a change of `get` gave it other draws. Four seeds of 0.4.0 had 70 to 80.

**Cause.** A router draws a term of about a minute by its estimate of the mesh's size. While the mesh grows that estimate is low, so most early routers get one, and a router with room for leaves kept it to its end.

**Fix.** Once the mesh has stopped growing, a router on a crowded tracker ends a term that its ticket would not get now, if its estimate has doubled since the draw.

**Failed attempt.** Without the condition on the estimate, four seeds had 26 to 35 tabs on the tracker in place of 79 to 101. But a reload crowds the tracker without growth too, so routers left it, and `TestSlowReloadFoundsNoSecondMesh` showed a second mesh. Two other tests failed on that attempt's draws.

**Result.** All four tests pass unchanged.
