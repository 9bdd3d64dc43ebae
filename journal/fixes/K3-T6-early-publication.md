# The first early publication is marked late

Ids: K3 and the lease half of T6, from the project's earlier records.

**K3 has no fix.** A provider with a period of 12 s has published at 0. In execution A the next version comes at 12 s, and in B at 4 s. Without a request, a peer has the same inputs in both until 12 s, and B needs a mark by 9 s.
Marking in both makes every punctual provider stale for 7 s of 12. Asking every 5 s costs 2.4 requests per update. A provider that may do B should declare `none` or a larger jitter.
`TestFirstEarlyPublicationIsMarkedInTime` is expected to fail.

**T6.** The property test allowed any number of late marks in the first 5 minutes. It now allows one version, and that found a second late mark in 2 of 400 seeds:
the intervals around an early version had narrowed the estimate of where in its jitter the feed publishes. A feed that has been early now assumes the whole jitter, at a cost of up to that much of each lease.
