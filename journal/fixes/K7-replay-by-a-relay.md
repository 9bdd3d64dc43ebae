# A relay can keep old signed records live

Id: K7, from the project's earlier records.

**Without `as_of`** a watcher took a relay's notice as it was, so one notice kept a version live for good. A version existed when it arrived, so its lease now ends at most the longest interval after that.
Test: `TestRelayCannotExtendASignedLeaseWithoutAsOfBeyondThePeriod`. Cost: none. A relay can still delay every version alike, and a timing without a longest interval has no such limit: no signed byte says when a version was current.

**A replay by the only neighbor.** A new tab has one neighbor that reports the provider's clock. In execution A that neighbor replays proofs of 30 s ago. In B it is honest, and the tab's clock is 30 s fast.
The tab's inputs are the same, and we had allowed a minute for B, for oracles, and any time for other signed sources. Only a wrong device loses by the other choice, so the signed times are now converted by the tab's own calendar, with no tolerance,
until it has a second neighbor's report or a response of its own. Without `as_of`, a tab with one link refuses a lease whose signed publish time is over the longest interval and a minute old; it may have fetched the record itself, so the minute stays.

Test: `TestOnlyNeighborCannotReplaySignedRecordsAsLive`. Cost: a fast device with one reporting neighbor loses its error from each lease.
Two ids of one visitor still pass for two neighbors, as the threat model says. `TestOnlyNeighborCannotDelayASignedSourceWithoutAsOf` is expected to fail for a delay of under a minute without `as_of`.

`TestOnlyNeighborCannotDelayASignedSourceWithoutALongestInterval` is also expected to fail.
