# One lagging response overwrote the saved replacement of a reorg

Id: replica-1. Found by the replica tester (a model), on real processes. The dating of records by their request caused it.

A new round, or one side of a split, first met a replica that still had the withdrawn fork. Its record had the later request, and so replaced the saved one on all holders, although both its times were earlier.

Between two contents of one version the provider's publish time and then `as_of` now decide before the revision. A fetcher that knew the other record and has overruled its times, as after a reorg to an earlier timestamp, raises the mesh's epoch, and a record that leads in both epoch and revision wins.

Tests: `TestLaggingFirstResponseDoesNotReplaceAStoredFork`; `TestReorgToAnEarlierPublishTimeIsFollowed` for the opposite case.

A fetcher without the other record cannot tell the two cases apart, so the root decides them: see `history-3-K6-record-2-later-fork.md`.
