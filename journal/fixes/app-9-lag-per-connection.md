# app-9, report-9: a connection had one lag for all its feeds

**Found by** the application tester and the tester of public reports (models).

**How it showed.** A feed whose messages were 30 s old was live beside a current one (app-9). One delayed symbol closed the connection again and again for the current ones (report-9).

**Cause.** The age of the last dated message, of any feed, aged the next heartbeat for all.

**Fix.** Each `Subscription` has its own lag, all of which comes off a heartbeat once it is over 1 s. A connection delivers in order, so the part by which a feed is behind the others' dates is its own, and only the rest counts for the connection.
A stall that has delayed the heartbeats too is no lag.

**Test.** `TestLagOfOneFeedIsItsOwn`, and the fault `lag` of the model tests.

**Cost.** Leases of a provider that is over 1 s late are 1 s shorter than before; `publishDelayMs` restores them. A delayed feed whose neighbors have all rested for over 5 s still looks like a backlog.
