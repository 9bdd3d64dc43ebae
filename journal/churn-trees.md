# Trees under churn

All figures are **simulated**, from one run each. The *spread* is the time from a version's first acceptance anywhere to a watcher's, for timed feeds of one packet, in ms.

| name | scenario |
| --- | --- |
| A | `full-short-visits.yaml`, 6,000 tabs, 2,000 feeds, 45 s, seed 1 |
| B | `full-redeploy.yaml`, 6,000 tabs, 2,000 feeds, 45 s with the reload from 2 s, seed 1 |
| C | the visits and links of A with 5,000 tabs and 400 feeds, 50 s, seed 5 |
| D | the same with 15,000 tabs, 138 feeds and a median of 3 for each tab, 35 s, seed 1. Its smallest trees are as large as those at full size |

## Problem

With short visits, a third of the routers' children had weight zero, and the slowest 1% of the deliveries mostly waited for a repair.
Three temporary tools showed why: a classification of each router's children by the child's own state, a walk up the parents of each late watcher, and a tag on each delivery with the slowest hop of its path.

- **We expected the children of weight zero to be backups.** In A, 11% were. 62% were relays, and 24% crashed tabs. A crashed child's link stays for 35 s, and all that time it kept the relays on its route subscribed.
- **The feeds of a failed link waited for one repair token each,** from a bucket that was nearly empty.
- **A new relay asked for the latest version, which its child already had.** Under churn a route lasts for about three updates.
- **Leaves seldom pinged a parent ahead of an update.** That needed two silent links of their own, and a young leaf has none.

## Each change by itself

Other changes landed between the rows, so only the two figures of one row compare.

| change | run | before | after |
| --- | --- | --- | --- |
| a child that does not answer keeps no route; eight feeds leave a failed link for one token; pings ahead of updates take no token | A | 35.7 children of weight zero and 82 feeds per router; 4.5% stale; first value after `subscribe` 6,063 at p99 | 8.7 and 60; 3.5%; 4,423 |
| a new relay names its child's version | B | 94 kbps of updates and 58 of fragments per router; spread p99 2,003 | 73 and 41; 1,845 |
| what follows from frequent crashes: pings ahead of updates, a backup after one timeout, and relays as standbys | C | spread p97 / p99 1,108 / 1,637; upload 155 kbps | 1,053 / 1,482; 158 |
| of those, relays as standbys | D | 38% of the deliveries on routes had a standby; spread p99 1,637 | 43%; 1,582, which is within noise |
| a root to which no fetcher sends takes a backup | A with 11,000 tabs, 20 s, seed 2; half of the feeds each | spread p99 2,564; first value 3,232 | 2,434 and 3,013, both within noise |

- The second row's later run also had a change of the election, which does not touch these counters. The later run of the fourth also had the root's backup, the longer timeout of a search and a change of the overlay.
- A root's backup is for the full size, which had 1.2 to 1.9 roots per feed where these runs have about 1.1.
- **Not measured alone:** a peer under load keeps one untried backup for eight feeds, because a third of all subscriptions had one in the surge to 150,000 tabs. An unfit leaf is no first-hop relay.
  A search waits 4.9 s for its grant at 150,000 tabs and not 3, because it crosses the overlay up to three times.
- The steady state is as before: with `peak-500-feeds.yaml` at 4,000 tabs (40 s, seed 3), prices took 412 / 792 before all of the work on churn, and 402 / 769 with these changes and those of the other protocols.

`churn_test.go` in `delivery` has a test for each change.

## Failures and wrong guesses

- **Later backups.** A third of the backups for an overdue update delivered first, but we suspected that they only won a race. With the first one left out for half of the feeds of A, their spread p99 was 3,026 against 2,430. Backups pay, so only load limits them.
- **One untried backup for 40 feeds under load,** as for a bandwidth-bound tab. At the end of a reload at full size, 85% of the routers are busy and 6% of the feeds have no member, so those feeds would have held every backup.
- **Pings ahead of updates as ordinary messages,** to spare the repair budget. The transport gave probes their own bucket instead.
- **Keeping a working parent unless the new hop is much closer** was computed and not built. A change costs about three updates, and the longer route would cost as many.

## What remains

In D the tail belongs to watchers with one source (before the relays became standbys):

| watcher on a fast path | share of all deliveries | spread p50 / p99 | on a slow path |
| --- | --- | --- | --- |
| placed, with a standby | 29% | 355 / 873 | 533 / 1,062 |
| on its route, with a standby | 9% | 434 / 1,011 | 612 / 1,318 |
| placed, without | 33% | 349 / 1,493 | 530 / 2,064 |
| on its route, without | 14% | 556 / 2,312 | 719 / 3,218 |

- **A watcher of a rare feed has no neighbor that could be its standby.** A second route would double its load on the routers, and a second placed parent its dials.
- **Placement is slow and costly at full size.** Before most of these changes it had 34 to 45% of the subscriptions there, against 73% in D. Searches, grants and dials took 205 kbps per router, beside 330 of updates.
  Each of the four messages crosses about six routers. In D a third of the dials fail, of which NATs and unlinkable pairs explain about two thirds, and a tab is placed only after some 10 s.
  Two designs were not built for lack of time: the parent's offer in place of the grant, which saves one crossing of four, and searches that follow the recorded path of an entry, which saves most for popular feeds.
- **Searches go on while the routers are busy,** because only placement relieves them.
- **Aligned large feeds** had a spread p99 of 6.6 s in B: 200 of them are due at once, on uplinks that are half full.
