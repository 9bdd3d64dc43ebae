# The speed targets that spikes still miss

All figures are **simulated**, with `sim --breakdown`. A cell has three seeds in order, the same before and after: 9201 to 9203, or 9301 to 9303 where it says so. Each attempt was measured by itself, except that those for `redeploy` also have the added offers.
One run's p99 of prices varies by a second or more in these scenarios, because it is one or two stalls of the hottest feeds.

| scenario | what was run |
| --- | --- |
| `short-visits` | 1,500 tabs for 90 s. That is less stale than the whole run. |
| `cold-start` | a quarter of its start, at the same relative growth: 400 to 10,300 tabs in 15 s, with 500 feeds, for 50 s |
| `fast-reload`, `redeploy` | all tabs, for the first 32 s and 50 s, which have the whole tail. So the p99 of prices is higher than over two minutes. |
| `spike` | 500 to 5,000 tabs with 200 feeds, for 100 s. Its upload is that of the full size, and its prices are faster. |
| `peak`, `long-split` | 2,000 tabs with 200 feeds for 60 s; 300 tabs for the whole 12 minutes |

## Each miss

The first column is the whole scenario before these changes. "Slowest" is the slowest 1%.

| miss (target) | breakdown | attempt at the largest cause | before | after | verdict | earlier attempts |
| --- | --- | --- | --- | --- | --- | --- |
| `short-visits`, prices p99 4.6 s (3) | 55 to 75% of the slowest wait for a fallback, a retry or a version that nobody fetched; 9 to 19% for a new parent. In the worst stalls, two to four of five listed members had crashed, and a step took 1 to 2 s. | Members of popular feeds renew every 6 s, and the silent ones rank last. | 3.6, 4.0, 7.6 s | 3.0, 3.6, 3.9 s; 4.4, 3.8, 5.5 s if only the tabs that are likely to leave do it | Failed. The first form adds a message per member every 6 s to any mesh, and still misses. The second gains nothing. | |
| `short-visits`, first live p99 10.3 s (7) | A fifth of the tabs have 250 ms of latency. The slowest take 1.7 s to the tracker, 1 s for signaling, 3 to 4.7 s for the first link, 2 to 7 s for the update and 1 to 2 s for a lease. | Five more first offers when the tracker's connection opens slowly. Seeds 9301 to 9303. | 9.6, 11.1, 10.3 s | 8.7, 9.2, 8.6 s | **Kept**, and still missed. | [six offers for all](crowd-routers.md#what-stands-in-the-way) |
| | the update and the lease, which wait for routes and members on slow paths | A tab whose round trips are far over its neighbors' avoids being a router or a member. | 9.7, 9.7, 11.0 s | 8.8, 9.5, 10.3 s | Not kept. It added 0.2 s to the offers' gain on the one seed with both, prices were no faster, and 13 probes of `get` failed against 1. | |
| `short-visits`, stale 5.1% (3) | Feeds without timing are 11 to 27% stale, and prices 0.5 to 0.8%, so the former are about two thirds of it. Their poll uses most of the lease, and each crashed member's step exceeds the rest. | The renewals above, which those feeds have too. | 2.3, 2.2, 8.5% | 2.8, 2.2, 5.0% | Failed. Those feeds went from 11, 12 and 18% to 13, 12 and 20%. | [the usual loss rate](churn-is-not-a-split.md), [a presumed share](share-return.md) |
| `cold-start`, first live p99 26 s (12) | 40 to 60% of the slowest wait for the end of the deferral, 26 to 36% for the update, and the rest for a lease. At full size the p99 is [the deferral's limit](crowd-routers.md#what-stands-in-the-way). | A deferred newcomer releases its feeds one by one over 6 s. | 14.7, 13.4, 12.5 s | 12.3, 11.7, 11.1 s | Not kept: the wait moves into the routers' queues, see below. | [founders, the crowd's own routers, three forms of deferral](crowd-routers.md#options) |
| `fast-reload`, first live p99 15 to 17 s (12) | The slowest have a link after 1.7 s, and wait 11 to 14 s for an update and 3 to 6 s for a lease. Routers exist at 17.5 s and the share at 20 s. Calls, registration and the fetch take until 23 s, and the spread until 25 s. | Founders call for volunteers during their claim. | 17.5, 17.3, 17.6 s | 20.5, 20.5, 20.1 s | Failed. The volunteers use up their registrations at unconfirmed roots, and stay listed after giving up. | [four more](founding.md#the-long-claim-and-the-late-calls) |
| `redeploy`, prices p99 2.7 to 3.9 s (2.5) | Over 98% of the slowest wait for a fetch. At 39 to 44 s the hottest feeds have no running member. | A reloaded root calls two steps after a missed round, and does not wait 8 s. | 3.2, 4.1, 5.3 s | 5.1, 4.8, 6.1 s | Failed, although it gained at 3,000 tabs. | [faster calls](roots-in-growth.md#options) |
| | | In a reload, calls go to tabs that have just opened, and repeat without a backoff. | 3.2, 4.1, 5.3 s | 2.8, 2.8, 2.5 s | **Kept.** See below. | |
| `spike`, prices p99 2.2 s (2) | 27 to 46% of the slowest wait for a new parent, and most others for a retry or a fallback. [At full size](where-the-time-goes.md#after-crowds-standbys-and-second-fetchers) it is 43% and 27%. | A watcher without a standby pings a parent of under a minute before each update. | 1.40, 1.53, 1.32 s | 1.36, 1.20, 1.27 s | Not kept. Two of the gains are under 50 ms, and `peak` was slower on each seed, by 12 to 56 ms, for 0.6 to 3.9 kbps more. | [three kinds of pings](speed-misses.md#mass-departure) |
| `spike`, upload 113 kbps (90) | Of 114 kbps, 22 are updates, about three copies for each one displayed; 22 other messages; and 70 the headers of 50 packets a second, handshakes and keepalives. 21 of those packets are acknowledgements. | A tab of under a minute does not move to a better parent, and takes no standby unless it has children. | 116, 117, 117 kbps | 113, 116, 114 kbps | Failed: 2 kbps, for 25 ms at the median and one more link. | [half the routers](crowd-routers.md#wrong-guesses) |

## What the kept changes cost

| | before | more offers | and calls for new tabs |
| --- | --- | --- | --- |
| `peak`, prices p99, ms | 776, 818, 786 | 811, 832, 806 | 776, 848, 802 |
| `peak`, upload, kbps | 74.4, 75.9, 69.8 | 73.9, 75.2, 70.8 | 73.8, 76.9, 71.9 |
| `long-split`, requests per update | 1.24, 1.20, 1.17 | 1.22, 1.19, 1.17 | 1.26, 1.18, 1.17 |
| `long-split`, stale, % | 15.7, 20.5, 19.7 | 16.5, 20.8, 19.7 | 14.5, 21.4, 19.6 |

The differences are within the 50 ms and 2 kbps by which one run varies. All promises held. The middle column also has the failed rule for reloaded roots, which needs a reload, and the last has 1ca44a90.
The calls for new tabs leave `short-visits` and `fast-reload` as they were: 3.3, 4.2, 3.7 s for prices against 3.5, 3.7, 4.5, and 15.9, 18.4, 16.8 s for the first live value.

## Why a reload left the hottest feeds without members

We expected the wait of new roots, which an earlier entry names. A dump of each stalled feed's root and members showed confirmed roots whose lists had only closed tabs.
A call with a quota stops at the first suitable watcher, and the top of a tree has the oldest tabs. So each member that reloaded was replaced by one that had yet to, and all of them closed in the last seconds.
Their resignations went to roots that had closed too, and a root that still lists one member repeats its call only after 10 s.

The seeds above were also used to find that. On 9301 and 9302, with 1ca44a90 too, the p99 went from 6.0 and 5.8 s to 2.1 and 3.3 s.
With the new rule, seed 9201 had a first live p99 of 13.2 s, against 4.1 to 4.8 s in the other runs. One popular feed without timing had a root whose lookups did not confirm it for about 10 s, which precedes any call. We did not trace that further.

## Why the deferral stays

Releasing the feeds over 6 s gains 1.4 to 2.4 s where a quarter of the routers defer. The slowest then wait 7 to 10 s for their update, in place of 4 to 6 s.
At a tenth of the size with all 2,000 feeds, hardly any router defers, and the p99 is still 22.9 and 24.1 s (seeds 9101 and 9102): roots are unconfirmed, and congested routers drop subscriptions.
So the routers' uplinks are the limit, and the deferral only decides where the wait shows. Without it [`peak` collapsed](crowds.md#a-crowd-that-outgrows-the-routers) at 150,000 tabs, which no smaller run had shown. The release was not run at that size.

## Other failed attempts

Each is one or two seeds.

| attempt | result |
| --- | --- |
| Holders reply to a member along the path of its message, not through its gateway | `short-visits` prices 5.5 s against 3.7 |
| Members ping a gateway that has been silent for 3 s | No gain. Only 3% of the members had a crashed gateway. |
| A volunteer that is listed after it gave up resigns | `fast-reload` 18.5 and 17.3 s against 15.0 and 17.0. In `redeploy`, on three seeds, 3.0, 3.0 and 3.7 s against 2.8, 2.8 and 2.5. |
| Founders confirm their roots after 0.5 s, not 1.5 s, and call during the claim | `fast-reload` 19.5 s against 17.0 |

## What stands in the way

- **`short-visits` needs fewer round trips.** On its slow paths the [floor of a first live value](where-the-time-goes.md#the-time-beside-the-limit) is 5.8 s without any loss (*computed*), and they lose 4% of their packets.
- **One of its runs began without a share,** seed 9203, which is the 7.6 s and the 8.5% above. Most tabs had not joined at the end of the warmup. We did not trace that.
- **Acknowledgements are about 17 kbps in `spike`.** Combining them would change the samples of the clock offset, the round trip and the uplink, and was not built. Even all of them would not bring the upload to 90 kbps.
