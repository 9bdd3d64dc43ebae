# final-5: a short outage before a pause delays the feed by over 2 minutes (open, part of K25)

**Found by** the tester of the last fixes (a model). After 6 to 40 s of failures and a pause of 25 or 45 s, a feed of 2 s resumed 118 to 157 s late, where 19648b5 took at most 46 s.

**Cause.** The failures now count toward the 8 requests of the paused version (K15), which leaves two for 10 minutes.

It stays, because the limit ranks above live time and the feed is marked stale. K25's expected failure covers the late resumption.

**final-6** is the reverse order, from the same tester: after a pause of 70 s and then 90 s of failures, a feed resumed 442 s late, where 19648b5 took 5 to 61 s. The failures of a stopped feed count at once (`K15-failures-of-a-stopped-feed.md`),
and one failure passes the turn to two more members, which uses up the version's requests. Undoing that passes the limit of 8 in `outage`. To try: no second member after the failure of a stopped feed. A hang during a pause took 487 to 541 s in both commits.
