# The new delivery at full size

All figures are simulated, one run each. Times are p50 / p99 in ms. Full-size runs are at 9ee07fb: `peak` (seed 9301), `field` (9302), `cold-start` (9303),
`winner-crash` (9304), `mass-departure` (9305) and `headroom` (9307); `watchlists` (9306) is at a7a0a8f. Five ran side by side, at about 12 core-minutes per simulated minute.

## Failures that 10,000 tabs do not show

| run | failure |
| --- | --- |
| `cold-start` | 10 requests for one version at 48 s; 97.7% on time; 3.3% stale; 3,894 requests in one second. The mesh counts no router at 30 s and 12,892 at 40 s |
| `headroom` | 16 requests for one version; 0.6% stale |
| `peak` | one price feed is 1.8% on time |
| `watchlists` | 0.87% of the time is stale until 590 s, then 0.07% |

None is traced. The last two last 10 minutes from the end of warmup, which is what a version with 8 counted requests does. We expect one cause: while the routers multiply, a feed has several
roots, and each starts a shortlist or enrolls the feed in a group. `watchlists` at 50,000 tabs has no such feed, so only a full-size run can test a fix. We were wrong to rely on the first 20 s of one
full-size run, in which the one stopped feed looked like a feed that was still starting.

Two relatives were traced in smaller runs:

- **`long-split`, seed 1: 9 requests.** The 30% side had lost 70% of its links, lookups ended at four routers, and each one's shortlist spent the side's two requests.
  A new root now waits 16 s times the missing share. The first 130 s of that run then have at most 7. In 12 three-way splits of 2,000 tabs, the most per version went from 6 or 7 to between 5 and 7,
  and the stale time over 50 s rose from 0.6–2.3% to 2.2–4.9%. The wait is a bound on repair time, not a proof that the root is unique.
- **A batched feed that moves** was requested for its content by two or three groups, until its version had 8. From 4 requests on, a group now waits for the next version.
  That did not fix `watchlists` at full size. An earlier 2-minute run on seed 9201, without the rule, had only 0.1% of lasting stale time, so the rule may even have made it worse.

## Missed speed targets

The attempts on this page changed one constant each, and none was kept. Differences under about 100 ms at p99 are noise at 3,000 tabs, and under 40 ms at 20,000.

| miss | breakdown at full size | attempts |
| --- | --- | --- |
| `peak` prices p99 1,169 (1,000), balances 1,131 (1,050) | prices: 144 / 554 to fetch, 390 / 868 to spread; [trees.md](trees.md#what-remains-at-p99) divides the tail | the table below |
| chain_state p99 2,491 (1,600) | 156 / 605 to fetch, 759 / 2,267 to spread | [trees.md](trees.md#the-tail-of-fragmented-content-and-fewer-links) |
| upload 45 kbps (37), bursts 376 (300), links 28 (24), dials 125 (100) | updates and fragments 11.9 kbps; keepalives about 20, at 0.7 per link; the rest is headers, acknowledgements and control | the table below |
| first value p50 2,415 (2,200) | not divided | `field` at 3,000 tabs, from 2,191: five first offers 2,171; three times the routers on the tracker 2,151, for twice the connections |
| `winner-crash` prices p99 2,627 (1,800) | 169 / 2,107 to fetch, 404 / 995 to spread | 3,000 tabs, first minute, from 1,965: a step of 1.5 round trips 1,953; a shortlist of 8, 2,661 |
| `mass-departure` prices p99 2,012 (1,800) | 157 / 1,014 to fetch, 423 / 1,687 to spread | [speed-misses.md](speed-misses.md#mass-departure) |
| `field` prices p99 1,324 (1,250), order books 5,339 (4,000) | order books: 375 / 1,508 to fetch, 1,480 / 4,807 to spread | 3,000 tabs, from 1,239 and 5,719: a first window of 24 gives 1,208 and 5,923; half the load per uplink 1,137 and 5,283 |
| `field` phones 17.0 kbps (15) | not divided | 3,000 tabs, from 28.6: a third of the gossip 28.4; no duplicates 27.7 |
| `cold-start` first value p99 49.5 s (8) | 40 s pass before the mesh has routers | 50 to 5,000 tabs, from 24.7 s: three founders per attempt, an identical trace; subscriptions deferred for 5 s in place of 20, 22.9 s |
| `headroom` prices p99 2,277 (1,100), upload 66 (42) | 161 / 1,106 to fetch, 498 / 1,595 to spread; 374 dials per tab-hour show that the trees are still forming | [speed-misses.md](speed-misses.md#headroom) |
| `watchlists` prices p99 1,781 (1,500) | 167 / 1,014 to fetch, 531 / 1,172 to spread | [batches.md](batches.md) |

`peak.yaml --tabs 20000 --duration 100s --seed 3`, near c6f7f28:

| variant | prices | upload, kbps | links | dials per tab-hour |
| --- | --- | --- | --- | --- |
| chosen | 547 / 1,203 | 62 | 30 | 273 |
| an existing link may be 25% later, in place of 12% | 532 / 1,133 | 61 | 30 | 270 |
| a subtree searches when 60% late, in place of 35% | 541 / 1,207 | 60 | 30 | 251 |
| one link per routing bucket (subscribe p99 rises from 1,063 to 1,217) | 520 / 1,131 | 61 | 29 | 237 |
| neighbors are asked again 15 s after placement | 537 / 1,135 | 61 | 29 | 274 |

## The simulator crashed too few winners

It gave each crash token to one of up to 256 partitions, so at 10,000 tabs four winners in five could not crash. Since 5ac12e9 all can, and `winner-crash` at that size has a prices p99 of 2,931.
Earlier figures for that scenario under about 50,000 tabs are too good.

## After the fixes

[unseen-requests.md](unseen-requests.md) and [trees.md](trees.md#subtrees-searched-from-the-root) have the causes of the failures above. Each failed scenario then ran again on a new seed, and met every target but those for speed.
`headroom` needed two runs: seed 9321 was 1.2% stale. `cold-start` ran without the tree changes that precede 6e258f4. `mass-departure`, `winner-crash` and `field` were repeated only at 10,000 tabs.

| miss | to fetch | to spread |
| --- | --- | --- |
| `peak` prices p99 1,154 (1,000) | 154 / 564 | 413 / 852 |
| balances 1,121 (1,050) | 144 / 598 | 375 / 798 |
| chain_state 1,778 (1,600) | 154 / 628 | 645 / 1,505 |
| `headroom` prices 1,935 (1,100), with 375 dials per tab-hour | 191 / 954 | 468 / 1,414 |
| `watchlists` (seed 9325) prices 1,765 (1,500) | 162 / 916 | 567 / 1,266 |
| blind feeds 3,799 (2,800) | 1,351 / 3,139 | 521 / 1,153 |

The limit of 8 allows a blind feed one poll in 2 s, and a batch's response takes up to 1.1 s at p99, so its fetch alone exceeds the target.

**`watchlists` then missed a target at 58ebaf6.** Seed 9333 is 99.84% on time, against 99.9%; seed 9325 had 99.96%. In both, about 36 of the 60 intervals of 10 s have a feed that is under 60% on time, and nearly all the loss is on blind feeds.
Those have 21% of the deliveries in seed 9333 and 13% in 9325. It does not look like a regression: at 10,000 tabs for 2 minutes the two seeds give 99.99 and 99.87% at 8e327f7, and 99.99% twice at 58ebaf6.
In all four of those runs the longest delay of a blind feed is 19 s, which suggests one cause. It is not traced.

## Why the runs for 0.4.0 used another machine

The question: do standbys, second fetchers and newcomers that serve each other keep their gains at 150,000 tabs, where trees are two levels deeper and a spike brings 2,250 joins a second?
Runs of 20,000 tabs leave that open. `peak` and `spike` at full size take 250 core-minutes and 30 GB, which the development machine could not spare beside the work that needed the answer. One machine of 32 cores is the smallest that fits them.

The last run there was all of `peak` at 25dcc962 (seed 74121): prices take 507 / 968 ms, of which the p99 to fetch is 512 and to spread 681. Version 9 of feed 1872 had 9 requests by second 61 of the warmup, so the cost promise failed; the 2-minute run on
seed 74111 had reached 8. A blind feed was also 572 s late. We expected several roots, and were wrong: see [reservations.md](reservations.md). The routers number 40,800 after the warmup and still 22,000 ten minutes later.
