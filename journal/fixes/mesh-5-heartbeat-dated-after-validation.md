# mesh-5: a heartbeat was dated late by the time that its holder took to handle it

**Found by** the mesh tester (a model).

**How it showed.** With a `Validate` of 0.8 s on the holder, another peer read versions as live up to 9.8 s after their successors.

**Cause.** The native driver computed the heartbeat's age when it parsed a chunk, and the core subtracted it from the time of a later call.

**Fix.** `provider.Message.ParsedAt` has that instant, and both drivers add the time since then when they call the core.

**Test.** `TestValidationDoesNotMakeAHeartbeatYounger`.

**Cost.** None.
