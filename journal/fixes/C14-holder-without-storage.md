# C14: a peer without a state directory counted toward `saved`

**Found by** comparing the documents with each other.

**How it showed.** Three native peers with default options reported versions saved. After their restart none could be retrieved.

**Cause.** A peer without storage acknowledged a version once it was in memory, and the root counted that like a write.

**Fix.** The hello says whether a peer is volatile. It remains a root or replica like any other, so elections, delivery, `stored` and `Get` work as before, but it does not count toward `saved`.
For each volatile one among itself and its replicas, the root keeps one more spare with storage.

**Options.** A default directory would write to a place that the program never named, and two peers of one user would collide on its lock. Choosing only replicas with storage would separate the holders from
the three closest routers, on which the election and the confirmation of a `Get` rely. Withholding acknowledgements would make the root query and copy without end, and stop the announce-then-pull order.

**Tests.** `TestPeersWithoutStorageDeliverAndServeButSaveNothing` and `TestVersionsSavedAmongPeersWithoutStorageSurviveTheirRestart`. In the other tests of the core a tab's memory stands for a storage.

**Cost.** No `saved` event comes unless three devices with storage are within [two links of the root](durable-4-storage-beyond-the-neighbors.md). A root makes up to three more copies of each version.
