# mesh-3: a stream's leases ignored `maxLagMs`

**Found by** the mesh tester (a model).

**How it showed.** With a declared and real lag of 7 s, each version was live until 8 s after its successor.

**Cause.** No stream code read `Contract.MaxLag`.

**Fix.** A message goes through `Evidence.Observe`, which subtracts it.

**Test.** `TestMessageIsOlderByTheDeclaredLag`, and "is older by the declared lag" for `direct` mode.

**Cost.** The declared lag comes off each lease, as for a poll.
