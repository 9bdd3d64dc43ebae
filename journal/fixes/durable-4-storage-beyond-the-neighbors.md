# durable-4: a third of the feeds saved nothing in a mesh with three state directories

**Found by** the durability tester (a model), on real processes. A regression of [C14](C14-holder-without-storage.md).

**How it showed.** With 3 peers with storage among 9 or 12, only 18 to 23 of 30 feeds ever saved a version.

**Cause.** A root took spares only from its 16 closest existing links, and never looked for a peer with storage.

**Fix.** Volatile neighbors no longer count toward the 16. A root that lacks a spare for a volatile holder asks its neighbors in turn for theirs with storage, and dials one per answer (`storage_search.go`). It takes only the answer of the neighbor that it asked.

**Tests.** `TestRootDialsPeersWithStorageThatAreNotItsNeighbors`, with 12 to 24 peers. `TestVersionsSavedAmongPeersWithoutStorageSurviveTheirRestart` has lost its exemption for a missing link. The tester's script saved 30 of 30 feeds.

**Cost and limit.** In a mesh without storage, each root sends one find every 2 s. A router with storage that is over two links from the root is not found, nor is a leaf.
