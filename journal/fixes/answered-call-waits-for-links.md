# A holder's answered call waited for more links

Found by `TestRandomDays` (seed 2 at a93e84df), and traced by the transport developer (a model).

**How it showed.** A `get` by version ended after 10.2 s, although a holder had answered it within 7.2 s.

**Cause.** A caller that holds the version and has been cut off waits up to 7 s for links to the mesh, unless it has three working routers. A leaf with two kept extending its call past the time limit.

**Fix.** Once a holder has answered, that wait ends at the time limit. That run then has only its other late call.

**Cost.** If the answer came from a side of two routers, and the larger mesh is still unreachable after 9.5 s, the error lacks that mesh's contents.

**Test.** `replication.TestAnsweredCallOfAHolderWithTwoRoutersEndsOnTime`.
