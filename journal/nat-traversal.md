# NATs, changes of network and slow STUN

"Real" means pion and Chromium behind nftables masquerade in network namespaces, on a shared 32-core host. "Virtual" means the core's test
network, in which a symmetric NAT can link only to a public address.

## Mixed NATs

16 peers: 2 public, 10 behind ordinary NATs, 4 behind symmetric ones, with STUN only. A run fails if a peer is live under 95% of 90 s, or an update
costs over 1.5 requests. On real sockets 4 of 17 runs of 0.1.0 failed, and 2 of 12 with the leader-free election. The failures were blamed on a busy host. They are
not about timing: the virtual network shows them too, and a dump of each peer's links gave three causes.

**Joining gave up after a bad draw.** The tracker gives four offers to random members. With 2 reachable of 15, three attempts all miss in 14% of cases, and the
backoff went from 8 s to 60 s. It now grows 1, 4, 16, 60 s, and in a swarm of up to 48 a tab whose answers gave no link sends ten offers. A larger swarm
keeps four, because there the tabs that can never link would occupy the routers that admit newcomers.

**Nearest routers had no common neighbor.** A relayed link needed one by chance. A router behind a symmetric NAT has only public neighbors, and its nearest router
had no reason to link to those. Both then were the closest router for some routes: two roots, two shortlists and twice the bill, for good. Now either side dials a
direct neighbor of the other, also if the link is essential only to that other. Nesting relayed links would need no dial, but crosses three lossy hops and adds a second header.

**A router without a link to the feed's half of the id space took itself for the root.** Large buckets got no relayed link, since another router would do; behind a
symmetric NAT none does. Its probes found closer routers, so it never paid, and it had no parent: links, but stale. A bucket now gets a relayed link after three
failed routers, and a root whose probe finds a closer router subscribes at once through the neighbor that the probe left by.

Failed runs, virtual; each row adds one change, and other work changed the core between rows:

| change | 16 peers | 40 peers, 4 public |
| --- | --- | --- |
| none | 7 of 200: 5 slow joins, 2 with two roots | |
| dial a relay | 9 of 300, all slow joins | |
| backoff; ten offers in a swarm of up to 24 | 0 of 300 | 1 of 40, stale throughout |
| relay as soon as a dial fails, in a large bucket after three searches | | 8 of 100, 7 of them slow joins |
| ten offers in a swarm of up to 48 | 1 of 1,000; real: 1 of 20, 94% live | 1 of 100 |
| count failed routers, not searches | 0 of 1,000 | 4 of 100 |
| subscribe through the probe's first hop | 0 of 400 at a limit of 1 s stale; real: 0 of 20 | 0 of 100 at that limit |

The last change also helps where tables have gaps for other reasons. Simulated, seed 1, one run each, without and with it:

| scenario | stale time | p99 latency | first value, p99 | requests per update |
| --- | --- | --- | --- | --- |
| `cold-start --tabs 30` | 5.3%, 0.8% | 35.0 s, 3.8 s | 63 s, 19 s | 1.04, 1.13 |
| `field --tabs 1000` | 0.84%, 0.57% | 3.9 s, 3.8 s | 4.1 s, 4.1 s | 1.13, 1.13 |

With leaves and few routers, 1 of 800 virtual runs failed, and the NATs were not the cause. The root's five nearest routers lay so close that it expected 20 routers in the feed's bucket, which was empty.
It sent each version on 16 random hops before it accepted it, so its subtree was 1.5 s late for good. About one mesh of 16 in a thousand has such a root for some feed. Two lookups that find the bucket empty now
overrule the expectation. Real, after that change: 0 of 12 runs failed, with every peer live throughout at 1.09 to 1.11 requests per update.

Wrong guess: faster relays would be enough. Every dial takes 5 s to fail, so only the last change removes the gap. Making such peers leaves was not tried: failing
dials also describe an overloaded host, whose routers would then all step down.

## A change of network

The socket of the old address stays open until TCP gives up, and a browser cannot ping. The tab announced into it for 36 to 509 s. Every announce has a reply, so
the core now times that, for all drivers: at least 2 s, twice the time to connect, or four times the last reply's delay, and doubled after a timeout so that an overloaded
tracker is not flooded with connections. Real, three runs with 3 s offline: a tab was not live for 1.8 to 3.3 s, a native peer for 2.0 to 4.5 s.

## Slow STUN

Gathering stopped at 1.5 s (native: 2 s), and host candidates alone are useless behind a NAT. Time until a new peer is live, real, one run of three joins each:

| rule | STUN answers after 1.7 s | after 3.5 s |
| --- | --- | --- |
| start at 1.5 s, and lengthen the wait when a candidate comes late | 21 to 24 s | 21 to 27 s |
| also wait up to 6 s for the first candidate, unless that has just failed (chosen) | 3.5 to 3.8 s | 7.6 to 7.9 s |

Learning alone is slow because the first, hopeless attempt blocks further ones between the same two peers until it times out. The price of the second rule is that a dead STUN
server delays the first links by 6 s in place of 1.5 s. Trickle ICE would need no timeout, but the tracker protocol carries one message each way.
