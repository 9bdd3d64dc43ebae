# lead-15: behind a symmetric NAT, a tab with TURN took 14 s or more to join

**Found by** the servers tester (a model), as a lead.

**How it showed.** With Chromium behind a symmetric NAT and native peers behind ordinary ones, a tab was live after 3 s in a mesh of 8, and not within 60 s in a mesh of 2.
On the core's test network, meshes of 1 to 3 routers took 17 s.

**Cause.** A router has one link per peer. The tab's first three offers are direct, so in such a mesh every router had a link to it in setup when the offers with TURN came, and dropped those.
They kept the tab's two TURN slots until they expired, so the next offers were direct again.

**Fix.** An offer says whether it may use TURN, in a flag that earlier releases ignore. A router keeps such an offer until its link in setup has failed, and then answers it. The tab gives up its own end of that link at the answer.
A router that has measured no round trip waits at most 5 s, because its timeout would outlast the offer. With 100 seeds each, 1 to 3 routers then took 7 to 9 s, and 4 to 6 routers under 4 s as before.

**Test.** `TestTabBehindASymmetricNATJoinsASmallMeshThroughTURN`.

**Cost.** A handshake with a lone router that takes over about 7 s starts again once.

**Failed attempts.** Keeping the offer alone changed nothing: the tab refused the answer, because its own end had a longer timeout.
Replacing the link at once was not built. It would save 5 s, but a browser marks offers also without a TURN server, so it would restart every handshake that takes over 2 s.
