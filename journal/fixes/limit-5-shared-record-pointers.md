# limit-5: the simulator was not deterministic

Also open-74.

**Found by** the limits tester (a model).

**How it showed.** One binary, scenario and seed gave different reports, also with one worker. It took contents of several packets, thousands of feeds and congested routers.

**Cause.** The simulator's cache of verified records gave all tabs one pointer for equal bytes, until an entry was evicted, which depends on a random hash seed and on the order of the workers.
Seven places of the core compare such pointers, to tell a record that the peer has kept from one that it has received again. A real peer never gets the same pointer twice, so the simulator also took branches that real peers do not.

**Fix.** The cache returns a new `Record` for each call, and shares only the bytes. Every such comparison, future ones too, is then what it is on a real peer.

**Options.** Comparing values in the core would have changed what real peers do, to suit the simulator, and the next comparison of pointers would bring the fault back. A fixed hash seed leaves the race between workers.

**Test.** `TestCacheSharesOnlyIdenticalChecks` required one pointer, and now requires two with shared bytes.

**Cost.** One allocation for each received record in the simulator and the swarm. Simulated figures of congested runs with large contents that predate this can be several points too good.
