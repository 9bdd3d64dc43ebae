# Versions that were bought after a fault had no holder

**Found by** the load tester (a model), as a lead: 10 to 30 s after a split or a restart of all peers, 20 of 3,064 fetched versions never had three holders. None was reported saved.

**Cause.** In that record, single watchers bought version after version that no peer held. A fetcher repeats an unconfirmed publication only until the next round, and then forgets it. Why those publications reached no root was not traced.

**Fix.** As for a batched version, the fetcher becomes a holder if no root has confirmed the version in 4 s. Its inventory then brings the version to the root.

**Test.** `TestVersionWhosePublicationIsLostGetsThreeHolders`, which drops the publications. Splits, cuts, crashes and restarts alone did not show the loss in 32 runs of the core's test network.

**Cost.** Such a fetcher sends inventories until that version expires.
