# Delivery: the standing pull, and where the p99 goes

All figures are simulated.

## Standing pull against announce, then pull

Shortlist, `peak.yaml`, 3,000 tabs, seed 5:

| delivery | prices p50 / p99, ms | within 5 s, all feeds | upload, kbps |
| --- | --- | --- | --- |
| store, announce, pull by hash | 1,555 / 2,707 | 99.05% | 102 |
| standing pull | 534 / 1,114 | 100.00% | 80 |

The standing pull also uses unreliable channels with our own acknowledgements (a retransmission after about 200 ms), sends to the heaviest subtree first, sends twice to subtrees of eight or more, and has the
fetcher send to all three holders. These were built together, so their separate gains were not measured.

## The floor

One packet of prices (560 B on the wire) takes 4.5 ms of a 1 Mbps uplink, and a hop 80 ms.

| content | buying | first hop | spreading to 97,000 watchers | floor |
| --- | --- | --- | --- | --- |
| 350 B | 140 ms | 80 ms | 3 hops of 64 links: 240 ms and about 200 ms of queueing | about 660 ms for the last watcher |
| 1,750 B | 140 ms | 95 ms | 16 ms per copy: about 5 hops of 10 children | about 1,050 ms |
| 20 KB, 5 Mbps | 300 ms | 400 ms of slow start | pipelined, about 7 hops | about 1,700 ms |

## Breakdown at 150,000 tabs, prices, before [shortcuts](shortcuts.md)

| part | p50, ms | p99, ms | what it is |
| --- | --- | --- | --- |
| publish to fetched | 156 | 549 | waiting out the declared jitter, 80 ms back; 4% of requests lose a TCP segment, which costs 360 ms |
| fetched to display | 591 | 1,064 | one hop to the holders, about 5.4 down the tree, queueing near the root; 200 ms per lost packet |
| both | 756 | 1,381 | targets: 700 and 1,100 |

With 4% of updates 360 ms late at the source, the p99 cannot be below the upper quartile of the rest plus 360 ms, about 1,200 ms at this depth. Meeting 1,100 needs a median near 620, which
is two hops fewer. Hedging the request does not help: a second request can only start once the first is overdue, and gains about 130 ms for 4% more cost. More links under the present rules buy little. At 10,000 tabs:

| link limit | prices p50 / p99, ms | requests per update, prices |
| --- | --- | --- |
| 24 | 1,044 / 2,895 | 1.19 |
| 32 | 762 / 1,924 | 1.02 |
| 48 | 645 / 1,266 | 1.01 |
| 64 | 626 / 1,227 | 1.01 |

Upload is 89 kbps against a target of 75: 30 for idle keepalives on 42 links, 27 for updates and fragments, 3 for other messages, and 29 for the headers and transport acknowledgements of 23 packets a second, 11 of
which are our own acknowledgements. Sending the fetcher's report twice and gossiping every 3 s instead of 2 came after these figures.

`chain_state` has a p99 of 3,685 ms against 1,600: its 200 feeds publish at the same instant, in several packets each. Nothing was tried for it beyond the limit on fan-out below.

## Large payloads

`field.yaml`, 3,000 tabs, 1 minute, order books of 20 to 64 KB:

| relay | p50 / p99, ms | within 5 s |
| --- | --- | --- |
| receives all, verifies, forwards | 3,229 / 7,411 | 92.2% |
| verifies the announcement, passes fragments on, holds back the last until the hash is checked | 2,501 / 5,843 | 97.5% |

We expected more. What remains is the fetcher's first hop, which is not pipelined, a link's window halving at every loss, and fragments being sent in order, so that each loss stalls the subtree.
Passing over very close parents for large payloads, to limit fan-out, went in with other changes and showed no clear gain (p99 5,835 before and 6,623 after, at 10,000 tabs).

At 150,000 tabs this scenario first ran out of memory in the simulator. The cause was in the core: a partly received message was freed only when its link began another, so 41% of the heap was abandoned fragments.

## Misbehaving relays

`misbehave.yaml` was 97.2% on time at first. Three causes, fixed together, brought it from 98.7% to 99.6% at 2,000 tabs:

- A replayed record with a later due time postponed the repair forever.
- Backups carry no weight, so a relay on a backup path never took a backup itself, and the path stopped one hop short of a replica. A backup subscription now names the parent to avoid.
- The fetcher's copy for the replicas was routed through the root that it was meant to bypass.

Some tabs still stayed stale for 100 s. We printed the chain of parents, the root and the shortlist of each tab that was stale for 20 s, and found two more causes.
Simulated, 2,000 tabs, mean of four seeds:

| change | cause | stale | later than 5 s |
| --- | --- | --- | --- |
| none | | 0.152% | 0.121% |
| a peer that serves only backups passes the failed parent's id on | the backup's route joined the failed parent two hops later | 0.128% | 0.095% |
| a fetcher resends a result that the next round lacks, on a random route | a relay replaced the only watcher's results with an old version, and the root backed the feed off for 25 s, then 75 s | 0.114% | 0.081% |

We first blamed the second on a round that outlived its schedule; restarting such rounds changed nothing. Resending whenever the round is behind gave 0.101%, but was rejected:
a new root would take an old report for the end of a round, and could start a second request.

## Not tried

Parity packets, and acknowledgements that share a packet with data.
