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

## Breakdown at 150,000 tabs, prices

BREAKDOWN

## Large payloads

`field.yaml`, 3,000 tabs, 1 minute, order books of 20 to 64 KB:

| relay | p50 / p99, ms | within 5 s |
| --- | --- | --- |
| receives all, verifies, forwards | 3,229 / 7,411 | 92.2% |
| verifies the announcement, passes fragments on, holds back the last until the hash is checked | 2,501 / 5,843 | 97.5% |

We expected more. What remains is the fetcher's first hop, which is not pipelined, a link's window halving at every loss, and fragments being sent in order, so that each loss stalls the subtree.
Passing over very close parents for large payloads, to limit fan-out, went in with other changes and showed no clear gain (p99 5,835 before and 6,623 after, at 10,000 tabs).

## Misbehaving relays

`misbehave.yaml` was 97.2% on time at first. Three causes, fixed together, brought it from 98.7% to 99.6% at 2,000 tabs:

- A replayed record with a later due time postponed the repair forever.
- Backups carry no weight, so a relay on a backup path never took a backup itself, and the path stopped one hop short of a replica. A backup subscription now names the parent to avoid.
- The fetcher's copy for the replicas was routed through the root that it was meant to bypass.

## Not tried

Direct links past idle relays would remove about one hop and a third of the copies for about 10 more links. Parity packets, and acknowledgements that share a packet with data, are also untested.
