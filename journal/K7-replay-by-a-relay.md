# A relay can keep old signed records live

Id: K7, from the project's earlier records.

**Without `as_of`** a watcher took a relay's notice as it was, so one notice kept a version live for good. A version existed when it arrived, so its lease now ends at most the longest interval after that.
Test: `TestRelayCannotExtendASignedLeaseWithoutAsOfBeyondThePeriod`. Cost: none. A relay can still delay every version alike, and a timing without a longest interval has no such limit: no signed byte says when a version was current.

**The oracle's minute has no fix.** A new tab has one neighbor that reports the provider's clock. In execution A that neighbor replays proofs of 30 s ago. In B it is honest, and the tab's clock is 30 s fast.
The tab's inputs are the same. A smaller tolerance would make B stale for as long as the mesh is that small. A second neighbor's report or one request of the tab's own tells them apart.
`TestOnlyNeighborCannotReplayProofsOf30SecondsAgoAsLive` is expected to fail.
