# Latency: the missed targets

All figures are **simulated**, in ms unless they have a unit. A cell with three figures has three seeds, in the order given. "Before" is 79cdb226.

The full size was not available for these runs. The reduced meshes keep about the watchers per feed of `peak`:

| mesh | tabs | feeds | measured |
| --- | --- | --- | --- |
| `light` | 3,000, each with a median of 4 feeds | 60 prices, 24 balances, 16 blind | 3 minutes after 60 s |
| `crashes` | the same | the same | a fifth of the fetchers crash after the fetch for 60 s, and before it for 60 s |
| `departure` | 4,000 | the same | 80 s, with the first two events of `mass-departure` |
| `rare` | 4,000, each of which swaps a feed every 30 s | five times those | 50 s after 70 s |
| `growth` | 4,000 with the usual lists | an eighth of `peak` | 30 s after a warmup of only 40 s |

## Each missed target

"Last" is the last run of the scenario itself; for `peak` it has the full size at 8180ad49, and then at 1d110686. A figure with a tab count is from the final runs, at about d7f14d59. The two last columns are what a missed speed target needs.

| scenario, key | target | last | what remains | attempts at it that failed |
| --- | --- | --- | --- | --- |
| `peak` prices p99 | 800 | 899, 1,174 | [In the second run, one feed that stalled](#a-stall-of-the-hottest-feed). Otherwise lost TCP segments 37%, long paths 29%, retries 20% ([breakdown](where-the-time-goes.md#ten-minutes-of-peak-at-8180ad49)) | [A hedged request](#peak) gains 13 to 75 and exceeds the budget. A [shorter margin](second-fetchers.md). [Tighter placement](standby-parents.md#failures-and-wrong-guesses). [A second copy for every watcher, and more delegates](spread-at-full-size.md#each-change-by-itself) |
| `peak` p99 of all feeds | 3,800 | 3,811, 3,997 | It is about the p93 of the blind feeds, 69% of whose time is [the wait for a poll](where-the-time-goes.md#why-the-last-were-last) | [Polling popular feeds sooner](scheduling.md#pacing-blind-feeds) lets forged counts raise the bill to 1.76, and was removed |
| `peak` first live value p50 | 2,200 | 2,247, 2,257 | 1,750 are the round trips to the tracker and of the first link, [at their limit](where-the-time-goes.md#a-new-tabs-first-live-value); the rest is the first update | [A second route for newcomers](#peak) gains 16 to 28, and doubles a crowd's subscriptions. [Using a link before its clock offset, and subscribing on all first links](browser-cost.md) |
| `peak` upload bursts p99 | 420 kbps | 655, 722 | [routers that relay for unplaced watchers](#peak) while the mesh grows | [No duplicates from a loaded uplink](#peak): no gain. [Routes around full routers](congested-routers.md#what-failed) |
| `peak` worst decile p99, updates on time, worst feed | 1,150, 99.9%, 97% | held; 1,695, 99.83%, 95.6% | [the same stall](#a-stall-of-the-hottest-feed) | **none** |
| `winner-crash` prices p99 | 1,300 | 2,225 at full size; 1,785 at 5,000 tabs | [two crashes in a row](#winner-crash), at 430 each, which 4% of the versions have while fetchers crash | [Faster failover, and twice the volunteers](#winner-crash). [A shorter deadline, and no wait after three crashes](late-fetchers.md#constant-crashes) |
| `mass-departure` prices p99 | 1,100 | 1,094 at 5,000 tabs, which holds; not run at full size | [repairs 37%, lost segments 29%, late fetchers 29%](#mass-departure) | [A backup without the probe](#mass-departure). [Earlier and repeated probes](standby-parents.md#failures-and-wrong-guesses) |
| `order-books` books p99 | 2,000 | 2,221 and 2,453; 1,989 at 2,000 tabs, so it holds on one seed of three | [the provider's response](#order-books): 22 segments, at 360 for each lost one | [A second fetcher](#order-books) gains 190 to 580, but the budget does not pay for it. [The priority of single packets](compressed-content.md#what-failed) |
| `field` books p99 | 4,000 | 4,100; 6,699 at 10,000 tabs | [send windows](#field-and-large-content) 70%, retransmissions 16% | [More links at routers for large feeds, and replicas that wait](large-content.md). [The priority of single packets](compressed-content.md#what-failed). [Limits on fan-out, and a larger first window](speed-misses.md#the-targets-that-010-missed) |
| `field` upload of cellular phones | 15 kbps | 18.9 at 10,000 tabs | not divided. They have 9.9 links, whose keepalives are 6.9 kbps (*computed*). The target is for the full size | none since [twice the slack for phones](standby-parents.md#each-change-by-itself) |
| `large-content` amplification | 2 | 2.7; 2.47 at 6,000 tabs | [of 173 kbps](large-content.md#where-the-upload-goes), 57 are displayed content, 52 other fragments and headers, and 64 do not depend on it | [No standbys, and later backups](#field-and-large-content): 2 to 4% less |
| `watchlists` prices p99 | 1,400 | 1,515 and 1,701; 1,463 at 5,000 tabs | [late members of young groups 33%, the first hop 33%, lost segments 20%](#watchlists) | [Smaller groups, and four places for a hot feed](batches.md#missed-speed-targets), which reach the limit of the cost |
| `watchlists` blind p99 | 3,600 | 4,115; 3,635 at 5,000 tabs | [the wait for a poll](#watchlists): the limit of 8 allows one in 2.5 s | [Six polls per version](batches.md#missed-speed-targets) broke that limit |

Three targets of `peak` that the first run missed hold in the second: prices p50 (518, 488 of 510), `chain_state` p99 (1,598, 1,415 of 1,500) and a new subscription's p99 (1,162, 1,019 of 1,100).
Only the last had a change aimed at it, and the seeds differ. `order-books` and `watchlists` now meet their targets for the updates on time, and `TestBandwidthBoundTabsTakeEachFeedOnceAndFromWatchers` has its 60 feeds again.
`lowest-cost` at 10,000 tabs (seed 85010) has a worst feed of 99.8% on time; an earlier run had 96.1%, which we did not reproduce.

## `order-books`

The books missed their target of 99.9% on time, in episodes of about 10 s. The requests and the breakdown of one (seed 102) fit this sequence:

1. A response with several lost segments took 1.7 s, and the next member went ahead. It got the next version, and had only the one before the slow one as its base.
2. All watchers had replaced that base by then, so each pulled the whole content: five packets for one, at each hop in turn.
3. The following fetchers lacked the last version for that reason, and sent the whole content too.

We had blamed a slow first hop. Seeds 121 to 123, 2,000 tabs, the first minute; each row includes the one above:

| change | p50 | p99 | spread p99 | on time, % | requests per version | kbps |
| --- | --- | --- | --- | --- | --- | --- |
| before | 1,771, 1,732, 1,422 | 4,667, 5,663, 4,727 | 3,099, 4,131, 3,379 | 99.2, 97.4, 99.4 | 1.28, 1.25, 1.17 | 263, 268, 269 |
| **a peer keeps the replaced version as a base** (605f3e63), with 57e0308e and 1ca44a90 | 1,322, 1,278, 1,308 | 3,689, 2,307, 2,369 | 2,885, 1,509, 1,721 | 99.94, 100, 100 | 1.17, 1.12, 1.13 | 260, 259, 260 |
| **standbys send deltas** (7fb07b10) | 1,230, 1,255, 1,066 | 2,975, 2,309, 2,133 | 1,144, 1,472, 1,114 | 100, 99.98, 100 | 1.17, 1.15, 1.10 | 270, 269, 270 |

605f3e63 by itself took the first 34 s of seed 102 from 4,879 to 2,495 at p99, and from 99.25% to 100% on time. It costs a tab one more content per feed with deltas.
After the second row, repairs and skipped versions were 90% of the slowest 1% of seed 121, which led to the third. The other two commits of that row were not measured apart here.

The whole scenario, on seeds 191 to 193:

| standbys for deltas | p50 | p99 | on time, % | kbps (target 260) |
| --- | --- | --- | --- | --- |
| for every watcher | 1,058, 1,087, 1,040 | 2,049, 2,283, 2,013 | 100 | 261, 262, 263 |
| **in a bandwidth-bound tab only for a subtree** (fa6c2404; seeds 191 and 193) | 1,139, 1,181 | 2,221, 2,453 | 100 | 257, 251 |

In the first row the request alone has a p99 of 1,007 to 1,458, and lost segments of the response are 24, 98 and 95% of the slowest 1%.

**A second fetcher for every book**, with the budget and the audit switched off, took the p99 at 500 tabs from 2,002, 2,107, 1,684 to 1,562, 1,524, 1,493 (seeds 201 to 203), at the same upload.
The books then cost 1.97 per update, and all feeds 0.14 against 0.10. It is not kept: only unbatched feeds offer their savings, so a group could spend the same ones in a split, and two books alone cannot pay for it.
Letting groups offer theirs would probably meet the target. It is not built.

## `watchlists`

At 12,000 tabs (100 s, seed 103) the blind feeds were 98.2% on time. Nearly each late version had been left out of a request that named its siblings.
That was a rule from before the [reservations](reservations.md): a member that is late or not first omitted each feed that had had three requests, because four other members might be paying too.
Such a member now reserves the request and names them all (d3a1e7a9), for one round trip to a holder.

| run | on time, % | blind p99 | requests per update |
| --- | --- | --- | --- |
| 800 tabs with visits of 2 minutes, 200 blind feeds, seeds 141 to 143: without | 99.81, 99.67, 99.87 | 3,709, 3,945, 3,675 | 0.100, 0.098, 0.120 |
| with | 99.97, 99.69, 100.00 | 3,801, 3,929, 3,513 | 0.099, 0.115, 0.099 |
| 12,000 tabs, all feeds: before | 99.70 | 6,007 | 0.070 |
| with it and 1ca44a90 | **99.95** | 4,115 | 0.069 |

In the small runs, the versions first requested over 4 s late fell from 0.62, 0.33 and 0.32% to 0.07, 0.26 and 0.06%, at the same upload. What remains in seed 142 is duplicates that use up the polls, and groups of one or two feeds.

Prices had a p99 of 1,515 before and 1,701 after, on that one seed: 880 and 889 to fetch, 1,015 and 1,376 to spread. The difference is not traced; no change concerns their trees.
Before, their slowest 1% waited for a late member (33%), on the first hop for a window, a timer or a retransmission (33%), and for lost segments (20%). Half of the late deliveries were in the first 20 s.
At 3,000 tabs, 59% of a blind feed's time is the wait for its poll, 21% propagation and 13% lost segments.

## `winner-crash`

In the scenario itself at 2,000 tabs, the slowest 1% of the prices take 2,049 on average, of which 1,244 are the wait for another fetcher. A log of each late request with its member's list showed five causes beside the 430 per crash:

| cause | change |
| --- | --- |
| A new member had no links to the others until the next result, and so the long step | Members dial on each tick. Only those ahead that are still waiting need a link |
| The root kept a crashed member, and so called no volunteer | A result removes it after half a step |
| One lost segment raised the announced deadline by 110 for several rounds | The deadline follows the fetcher's own round trip |
| One slow request among crashed ones counted as an outage: the next waited 5, 21 and 80 s | Half of them must be slow (caea6a99) |
| In `order-books`, announcements waited in uplinks for longer than the short step | That step follows the mean delay of linked members. With its deviation too, two late messages doubled it (bb9d45ba) |

| `crashes` | prices p99 | versions first shown over 800 late, % | on time, % | requests per update |
| --- | --- | --- | --- | --- |
| seeds 111 to 113: before | 2,913, 2,145, 7,351 | 7.3, 8.0, 9.3 | 99.9, 99.7, 98.2 | 1.23, 1.24, 1.23 |
| the first two rows | 1,837, 12,023, 5,391 | | 100.0, 97.7, 98.7 | |
| and the third, with three volunteers per vacancy in place of 1.5 | 1,772, 12,287, 1,927 | | 99.6, 97.8, 99.6 | |
| and the fourth | not run, 1,927, 1,911 | | not run, 99.9, 99.6 | |
| **all five** (1ca44a90), with 1.5 volunteers | 1,800, 4,627, 1,827 | 7.1, 7.9, 6.7 | 99.6, 99.7, 99.9 | 1.24, 1.25, 1.24 |
| seeds 181 to 183: before | 1,799, 56,447, 1,554 | 6.7, 8.9, 6.6 | 99.8, 96.3, 100.0 | 1.25, 1.22, 1.26 |
| all five | 19,295, 1,872, 1,568 | 11.7, 6.0, 5.8 | 97.6, 99.7, 99.9 | 1.21, 1.24, 1.25 |

**The attempt fails:** the p99 of a run without a stall is 1,550 to 1,900 either way, and the upload is the same. With 60 feeds, one that stalls decides a run. In seed 181 six fetchers in a row crashed, after which the ledger keeps the last requests for 100 s.
The changes are kept because five of six seeds have fewer late versions, and because `light` without crashes went from 830, 820, 787 to 756, 784, 803 at p99, at the same cost. Both are near the noise. More volunteers overfilled the lists, whose resignations then restarted the steps.

Two crashes cost 860, and the rest of a delivery 450 to 520, so the target needs about 350 per crash (*computed*). That would put the result, twice, ahead of the first-hop copies, for about 8 at the median of every price. Not built.

## `mass-departure`

At 5,000 tabs with an eighth of the feeds, prices have 441 / 985. The slowest 1% wait for a new parent (37%), a lost segment (29%), and a retry or a fallback (29%).
A watcher without a standby probes its parent when the update is overdue, and subscribes elsewhere two timeouts later. We let it take the backup at once while two of its links are silent.

| `departure`, seeds 131 to 133 | prices p99 | spread p99 | kbps |
| --- | --- | --- | --- |
| before | 1,356, 921, 950 | 638, 565, 670 | 43.9, 47.9, 47.3 |
| 1ca44a90 | 1,196, 880, 940 | 987, 538, 617 | 44.5, 46.5, 47.6 |
| and the backup at once; not kept | 939, 921, 930 | 615, 561, 613 | 44.8, 47.5, 47.7 |

Two seeds gain nothing, and the spread of the third is back where it was before. A margin and a route already take the delivery past 1,000.

## `peak`

**A hedged request.** For a feed without a second fetcher, the second member requests as soon as the first announces that its response is late.

| `light`, seeds 131 to 133 | prices p99 | p99 to fetch | requests per update |
| --- | --- | --- | --- |
| without | 756, 784, 803 | 499, 510, 503 | 1.212, 1.210, 1.225 |
| with; not kept | 743, 769, 728 | 472, 485, 450 | 1.243, 1.241, **1.256** |

We had [computed](second-fetchers.md) 10 to 15. It gains more, but less than the 100 that are missing, and with the budget that these meshes leave unused. Within the budget it would displace a quarter of the second fetchers (*computed*).

**A new subscription.** In `rare`, 45% take one round trip, 26% two, 18% three, 9% four and 2% more. Feeds with under 64 watchers are 39% of them and 97% of the slowest 1%: no neighbor has those, and the route is long.

| `rare`, seeds 161 to 163 | subscription p99 | first live value p50 | kbps |
| --- | --- | --- | --- |
| one route | 857, 846, 843 | 2,081, 2,093, 2,099 | 47.1, 47.8, 48.0 |
| a second route for every tab that is not under load | 809, 804, 710 | 2,063, 2,065, 2,083 | 49.5, 48.8, 48.9 |
| **only from 15 s after its join** | 712, 797, 729 | 2,079, 2,075, 2,089 | 48.1, 49.2, 49.2 |
| **and only in a mesh of 1,000 tabs** (a55992b7), at a later commit | 826, one seed | | 49.4 |

These tabs swap feeds four times as often as those of `peak`. Without the last condition the other draws made eight seeded tests fail. Two of them concern the order of contents under reorgs, and are not traced.

**Upload bursts.** We logged each tab's messages per 10 s (5,000 tabs, an eighth of the feeds). Of the intervals over 200 kbps of payload, 97% were a router's, and nearly all fell in the growth.
Those over 300 had 376 on average, for 126 children: 246 of updates, 43 of offers and answers, and 14 of acknowledgements. A full-size mesh is still in that state when its warmup ends; it was not logged there.
In `growth`, sending no duplicates while children fill a fifth of the uplink gave bursts of 811, 788 and 830 kbps against 819, 784 and 811. Those routers are full either way.

## `field` and `large-content`

With the classes and the network of `field` (3,000 tabs, 20 books among 180 feeds), books have 1,399 / 3,047. The first hop waits 335 for its send window at the median, which is the link's slow start.
The slowest 1% wait for send windows (70%), retransmissions (16%) and the provider's lost segments (10%), over 5.2 hops.
**That mesh does not show the miss of the scenario itself** at 10,000 tabs (seed 85004): 4,551 of its 6,699 are to fetch, and that tail is not traced.
With more popular books, that mesh has 4,061 before these changes and 4,219 after (seed 211), of which 1,520 and 1,368 are to fetch. So one seed shows no regression there.

For the amplification we removed the standbys and the second copies for small subtrees, and let large content wait 5 s for its backup.

| `large-content`, 2,000 tabs, 60 s, seeds 151 to 153 | amplification | kbps | prices p99 | books p99 |
| --- | --- | --- | --- | --- |
| bb9d45ba | 3.01, 2.93, 3.74 | 254, 267, 209 | 798, 762, 707 | 4,467, 5,039, 3,077 |
| without those copies; not kept | 2.95, 2.90, 3.60 | 250, 260, 201 | 785, 825, 788 | 4,679, 5,787, 2,731 |

So the redundancy is not what keeps it over 2. At this size the books miss their p99 too: 63% of the slowest 1% are skipped versions, 14% retries and 11% repairs, and the blocks' are send windows (78%) and repairs.

## A stall of the hottest feed

In `peak` at 1d110686 (seed 85101), a feed with a period of 7.1 s and about 65,000 watchers was not fetched for 9 to 11 s, several times between second 270 and 320. That run misses the targets for the updates on time (99.83%), the worst feed (95.6%) and the worst decile (1,695 of 1,150).

**The cause is not confirmed.** A replay with a log of that feed's members did not stall, so the log probably changed the run. What we have:

- The longest fetch took 10,481, and others about 8,600. A feed whose balance is in deficit waits 1.5 intervals, here 10,700, after one early request (`getCoveredTime`), and may make that request a quarter of an interval after a late version. Both delays fit.
- In the replay, 12 of 47 rounds had a third request, about 445 after those of the two fetchers. Their results probably wait behind the copies for 20 relays. The feed's own balance pays for it.
- In `light` at 1,200 tabs, the balance of a feed with two fetchers falls by 10 to 50 requests at once, before these changes as after. We suspect merges of windows.

The full step while two requests are open would remove most third requests. It was not tried.
