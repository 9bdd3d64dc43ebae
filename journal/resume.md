# What a peer may do after a pause

## Problem

The audit pauses three of 44 peers for 10 s while the tracker is down. In 6 of 16 runs a second client then requested a feed within another's `Retry-After`, and once a resumed peer
said that it was joined while its `Get` calls took 14 s. We had put the first down to an unavoidable race while a root changes, and documented it. That was wrong.

A peer kept its role and its links after a pause of under 15 s. Its neighbors close a link after 5 s without an acknowledgement, so only idle links survive, and the links between paused peers.

## Reproduction

The simulator drops a paused tab's packets, and its scenarios pause for 40 s, after which a peer starts over. A stopped process instead reads its socket's buffer when it resumes. The core's test network
now does that too. The figures are simulated: 44 peers, 20 feeds, 60 seeds, and a provider that answers 429 for 12 s after the pause. Each change includes those above it.

| change | early requests, of about 4,650 | runs with one | what remained |
| --- | --- | --- | --- |
| a root adopts a later backoff in a handover | 103 | 20 | a dead link still counted as a router. It kept the peer from dialing that neighbor again, and made the neighbor's answer to a lookup count as a runner-up's |
| a link is unusable until it acknowledges a new packet, and closes after 1 s without | 42 | 12 | resumed routers with two links answered each other's lookups, and each paid for feeds that it was far from |
| a router builds its table again, as a newcomer does, before it routes | 4 | 4 | requests 1 to 5 ms early, from converting times between clocks |
| 25 ms added to `Retry-After` | 0 | 0 | |

The first change was our guess from reading the code. It fixed a real case, with one paused root, but the next audit failed in the same way. Printing the roots of a feed at each early request showed the other two causes.

The second change also fixes the `Get`: a hello that had waited in the buffer gave the peer the right to pay, over a link that was closed.

The audit then failed once more in six runs, with a report that had probably reached only the resumed root while its successor still ran the round. A fetcher now also reports to its round's root when that is not its next hop,
and that root looks for a closer router at once. With the two roots unable to link, early requests fell from 5 to 0 in 80 simulated runs.

A resumed root that had missed earlier failures took the last 429 for its fetcher's own, and kept its overdue round although the other holders replied with the feed's backoff. A member that registered with it asked 885 ms after a 429.
A peer that knows of a failure now takes a holder's backoff for the same answer. That removed the one early request in 150 simulated runs.

## Cost

A peer that resumes after 5 to 15 s is no root or replica until its table is complete. If all peers of a mesh pause together, they found it again through the tracker.

When most routers step down together, the rest fall into groups. With 40% of 3,000 tabs pausing for 4 s every 2 s (simulated, one seed):

| | most requests for one version | late or failed `Get` calls | stale |
| --- | --- | --- | --- |
| routers keep their role | 4 | 2 | 21% |
| they step down | **26** | 42 | 23% |
| and a router with under 10 neighbors does not pay while over 100 tabs are at the tracker | 7 | 29 | 23% |

So this case is still worse than before. We kept the change because a few resumed tabs are the common case, and they paid beside the real roots.

## Limit

A backoff is shared through the feed's root. A fetcher that crashes before its report, or a root on the other side of a partition, can still cause a request within `Retry-After`.

## A step of the wall clock

Seed 11 of the random faults had two `Get` calls of 10 and 12 s (simulated). We suspected a latency event that began at the same time. A trace showed that the last connected holder had closed its 17 working links itself:
its wall clock stepped by an hour, which a driver cannot tell from a sleep, and the tracker was down. A peer now tests its links, as after a pause. After a real sleep they time out in about a second, and its offers to the tracker outlast that.
The clock offsets are wrong after a real sleep, and would make leases late, so a link delivers no message until its offset has been measured again.
