# audit-1: `tracker_unreachable` outlasted the outage

**Found by** the audit's `small_side` check in `split`. One of three clients kept that reason for 75 s after the tracker had returned, in place of `isolated`.

**Cause.** A stale feed has no timer, and was evaluated again when the connection opened. The router refuted the report of the outage only on its next tick, and nothing evaluated the feeds then.

A relative: a router whose term on the tracker ended during an outage never dialed again, and kept its failure for good. In any later split it gave that reason, and reported that it was not joined.

**Fix.** Every change of the peer's join status reaches its feeds, and the failure of a peer in a mesh expires after 20 s without another attempt.

**Tests.** `TestSmallSideIsIsolatedOnceTheTrackerHasReturned`, `TestFailureOfAnEndedTrackerOutageIsForgotten`.
