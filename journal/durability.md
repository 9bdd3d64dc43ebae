# Retrieval from any surviving holder

The sections before "Holders write to storage" describe release 0.1.0.

## Problem

A saved version must be retrievable while any one of its holders lives. After churn, growth or a partition, that holder may be far from the feed's id, and the peers now closest have never heard of it.

## Options

- **Search outward from the key.** It finds recent holders, but the mesh grows a thousandfold in a cold start.
- **Hand over and forget.** One lost handover loses data.
- **Holders report to the root** (chosen). Each routes the list of its versions toward the key. The root copies what it lacks, fills its two replicas, and forwards a `Get` to
  the holders whose range covers it. It needs no state that could be lost, and one mechanism handles handover, repair and merging. Consecutive versions are sent as runs, so a list is a few bytes.

## What went wrong (simulated, unless noted)

| finding | fix |
| --- | --- |
| reports every 3 s from 38 former holders per feed cost 18 kbps per tab and saturated roots | 15 s, and 3 s only after a change or after several links fail |
| with a misbehaving root, a `Get` went to one random former holder, which rarely had the version | remember each holder's range |
| a version reported saved 55 s after it was stored expired before its 10 minutes | report within 25 s, and keep 75 s longer |
| on real sockets, the audit found a new replica whose gap waited for the 15 s report; both other holders were killed 7 s later | the root passes copies on as it gets them, and a new replica reports three times at 3 s |

## Slow retrievals in small meshes

No `Get` took over 10 s in 20 seeds of each scenario at 300 tabs. At 30 tabs one did in 5 of the 150 runs of `field`, `outage` and `winner-crash`. There a tab roots ten feeds or more, and one change of
holder moves megabytes. We traced the messages of each late `Get`. Simulated, at 30 tabs:

| change | cause that it removes | runs with a late `Get` | slowest `Get` of a `winner-crash` run, p90 over seeds |
| --- | --- | --- | --- |
| none | | 5 of 150 | 7.4 s |
| a reply's fragments take turns with updates; retries ask all neighbors in turn | a reply of several packets got only what other traffic left of the window, which was nothing; a new root waited up to 15 s for a former holder's report | 3 of 300 | 3.7 s |
| a `Get` may exceed the window by half | one slow link filled the window | 2 of 300 | 3.0 s |

The two changes of the second row were not measured separately, and the last row's gain is within the noise. Two runs of `field` still failed, seeds 3041 and 3092, by 1 to 2 s.
Reporting to the root every 7 s would also have found the former holder, but upload is already at its target.

We blamed those two on history copies that filled the uplinks, and said so in the docs. That was wrong: in a trace of every hop, no `Get` reached a holder for 10 s. The caller was a new router behind a symmetric NAT,
with no link to the part of the id space that held the feed. It took itself for the root and asked only its own neighbors, which do not forward. An unanswered retry is now routed again from a random neighbor, around that router.
A `Get` for a version that nobody has now costs 598 packets, not 350. Seed 3038 then failed for another reason: the version's oldest holder was a phone that had become a leaf, and only routers were asked in turn.
With both changes and those of [congestion.md](congestion.md#overloaded-routers-in-small-meshes), the slowest `Get` of 96 seeds took 5.9 s.

## All three holders resume together

`outage.yaml` at full size, seed 4001, had one `Get` of 10.7 s. Its version's three holders were among the 22,500 paused tabs, and it began 1.2 s after they resumed. The first of them needed 6 s to join. It had
sent its reports while isolated, to nobody, so the root heard of it only seconds later. A holder now reports when it joins, and sends 12 offers, not 4, while the tracker counts over 100 tabs.
The two changes were not measured separately. Rejoining is random, so this lowers the chance and does not remove it.

## The last half second of a run

`peak.yaml` missed `saved_fraction` (0.999) with seeds 505 and 4001, at 0.9988 and 0.9981. We counted the unsaved versions of seed 4001 by their age: all 366 had been fetched in the run's last second.
A save takes 510 ms at the median, and at least 320 ms: one trip each from the provider, to the root, to a replica and back. At 310 updates a second that is 0.085% of the run, and at least 0.05% for any protocol with these steps.
The 200 aligned feeds add 0.1% whenever they are due in that time.

| option | verdict |
| --- | --- |
| leave the last second out | rejected: a version that is never saved would be excused |
| run 5 s on, unmeasured, and accept the saves of versions fetched before the end | we took this for as strict, and a [review](audit.md) showed that it is not: with 60% loss until the end, the figure rose from 0.82 to 0.95. It also counted crashes after the end |
| the same only if no event was active in the last 2 s, within 2 s of the version's fetch, and without another request (chosen) | the same versions count, and each must still be saved, sooner than one in the middle of the run |

A second review found that a fault which ended 1 ms before the end still gained, hence the last 2 s. `saved_by_end_fraction` keeps the earlier figure.

## Corrections to the checker

Three of the first "violations" were errors of the checker: it counted a tab that received its copy during the probe as a holder throughout, a probe that its own tab abandoned as failed, and
probes from tabs that the tracker had not let in. The last is a reading of "any connected peer", so reports count those probes as skipped. [audit.md](audit.md) reviews the changes.

## Holders write to storage

Release 0.1.0 kept held versions in memory. We had argued that the promise was about living holders, and that writing would cost more than it protects. Both were wrong: `kill -9` of six peers one after
another, which is an ordinary deployment, made 94 to 214 of about 220 `Get` calls fail for good. And only holders write, not relays.

| question | options | choice |
| --- | --- | --- |
| interface | a log of held versions; opaque keys and values | keys and values, one atomic batch in progress. The core owns the format, and versions that arrive during a write share the next, in all three drivers |
| age after a restart | the wall clock; the wall clock with a cap on the downtime; a lower bound from one run's monotonic clock | the lower bound. Any use of the wall clock lets a jump of 10 minutes delete saved versions. The price is that a visitor who returns after a week offers old versions, so a root with a full history answers with the oldest version still due |
| tabs of one browser | a database per tab under a Web Lock; shared rows | shared rows with immutable keys. A lock leaves the rows of a closed second tab unread, and needs a secure context |
| checks on restore | signatures; a checksum and the content hash | the checksum. The record was verified before the write, and every receiver verifies it again |
| no state directory | never a holder; a holder in memory | in memory. It cannot restart with its storage, so the promise is unchanged, and a mesh of such peers still saves |
| failing storage | fall back to memory; never acknowledge | never acknowledge, because the peer may restart with that storage. The root adds a spare replica |
| native file | a bucket in `state.db`; a second file | a second file: bbolt has one writer, and display waits for `state.db` |

What it costs, with storage switched off in the same build as the comparison:

| | without storage | with storage |
| --- | --- | --- |
| real sockets: fetch to `saved`, p50 / p90, ms | 7 / 13, 7 / 13, 8 / 12 | 14 / 22, 16 / 23, 14 / 23 |
| real sockets: the page's main thread per displayed update, ms | 2.57, 2.71 | 2.56, 2.57 |
| simulated: `save_ms` p50 / p99 | 425 / 825, 423 / 808, 425 / 850 | 445 / 841, 442 / 832, 442 / 842 |
| simulated: `latency_ms` p99 | 1,028, 921, 934 | 981, 892, 903 |

The real runs alternate: one Chromium tab and two native peers on one busy host, 25 s each, 20 feeds (4 in the first pair, whose main thread we left out). The main thread includes the test page's own rendering.
The simulated runs have 300 tabs, 300 feeds and seeds 1 to 3. A write adds about 8 ms on that host's disk; the simulator draws 5 to 35 ms, to allow for slower ones.

The fetcher now sends a version to all three holders, so the root's copy is usually a duplicate. Waiting one retry timeout for the replica's acknowledgement first costs 60 ms of `save_ms` (384 to 443 at the median) and
saves 1.1 to 2 kbps of 98 per tab (simulated, same runs). Nobody waits for a save, except in the literal order, where the root therefore sends at once.

Two bugs that tests found: the root reported a version saved before its own `held` event, when one batch had two versions of a feed; and an IndexedDB transaction commits the requests before an exception, which could delete a revision without its replacement.

## A `Get` within its time limit, at a bounded cost

All simulated. We traced late calls by searching the link graph from the caller for a peer with the version.

| finding | change | gain by itself |
| --- | --- | --- |
| A former holder reported every 15 s, which exceeds the limit of 10 s. Sweeps of neighbors hid that in small meshes only | 6 s, unless it watches its own link to the root; an inventory names the root that it expects, and is repeated until one answers | by construction. Inventories rose from 1.7 to 3.3 kbps at 150 tabs with 300 feeds; they are 0.2 to 1.5 kbps at 2,000 to 3,000 tabs with 100 |
| The root and the caller multiplied every retry | a fixed fan-out, each neighbor once, none under congestion; retries take repair tokens; a large answer is not repeated while it travels | `overload.yaml` at 150 tabs: 1.93 to 0.76 `get` packets per tab and second, against 0.1.0, so with all other changes. A missing version costs 149 packets at 60 tabs |
| After 80% of the tabs paused, probes and subscriptions kept the token bucket empty: one `Get` had one attempt in 24 s, next to five holders | five retries a second may overdraw the bucket by 16 tokens, the longest overdue first | by construction. Our first rule allowed that only with up to four pending calls, and calls without a living holder then starved the others |
| A caller whose last link had died spent its tokens on retries, and had none when it was linked again | no attempt while no link answers; the next one is free | together with shared attempts for one version, removed the one failure in 60 seeds of a rolling restart |
| A peer whose links all fall silent suspects itself for 12 to 16 s before it turns to the tracker | with a pending `Get` it does so at once, and keeps its links | `many-splits.yaml`: 2 of 4 runs at 100 tabs had a late `Get` before and 0 of 4 after; in a second series 0 of 6 both times. No gain at 30 tabs, where all are on the tracker already |
| Two survivors had a silent link. The one that received an offer replaced it, and the other refused the answer because it still had the link | an answer replaces a silent link too | `many-splits.yaml` at 30 tabs: 3 of 10 runs with a late `Get`, then 1 of 10, with unrelated changes in between |
| The thin side of a split has many routers that take themselves for the root, and answers are lost as often as requests | every second attempt starts with a random walk and is answered along its path | within the noise: at 2,000 tabs 1 late `Get` in 3 runs against 2; at 30 to 300 tabs, 21 in 4 of 12 runs against 2 in 1, and every one that we traced had no path to a holder. Failed probes fell by 3% at 30 tabs and 10% at 100. Kept because it needs only a connected graph, and runs only where links have just failed |

A spare replica changes nothing when 5% of the tabs withhold records (`saved_fraction` 0.9905 with, 0.9894 without). It exists for failing disks, which no scenario has.

What remains is connectivity. In the late calls that we traced last, the caller had no path to any holder for most of the time limit: it was one of a few survivors of a 90% crash, or on a side of a twelve-way split, and looked for the others among the tracker's dead or unreachable members.

## Attempts that share no peer

All simulated. About one `Get` in 5,000 was late in `misbehave.yaml` and `winner-crash.yaml` at 10,000 tabs. To see the tail we raised the probes to 300 a second at 2,500 tabs, and logged every hop of every retry.
*Bad* has 10% of the tabs corrupt and then withhold. *Crash* has 500 feeds, `crash_winners` and then `crash_holders` for half of them. *Large* is a small `field.yaml` with contents of up to 64 KB.

| cause | change | gain |
| --- | --- | --- |
| Every answer to a leaf passed one of its two routers. Both are bad for one leaf in 1,000 at 3%, however many attempts it makes | each retry leaves through another neighbor, to which the answer is addressed; a leaf dials until it has six; an answer of a few packets is no longer suppressed for 2 s | bad: 126 of 23,565 over 10 s, then 3 |
| Random hops made routes of 8 to 11 hops among 300 routers, and answers along the path all crossed the same peers | random hops only next to the holders; a second answer on another route | bad: 3, then 0 over 6 s (seed 2: 3 over 6 s, 0 over 8 s) |
| Each hop stored a large answer before it forwarded it: 0.8 s for 64 KB, times a route that grows with the mesh | fragments are passed on as they arrive | large, together with the first row: 72 of 11,839 over 3 s, then 6 of 17,792 |
| The last holder was a reloaded leaf, and its feed's root crashed every 3 or 4 s, because each new root was the next victim. Inventories every 6 s missed several roots in a row | the interval starts again at 1.5 s with each new root; an unsettled root asks more neighbors; a retry does not wait at a silent next hop | crash, seeds 1 to 3: 8 of 88,000 over 10 s, then 0. Seeds 4 to 7 still had 2 |
| A congested caller retried every 3 s, and a root asked mostly dead holders | every second; up to six holders | crash, seeds 4 and 7: 2 over 10 s, then 1, which is noise |
| Only the root knew the holder, and its neighbors took 3 s to give up on it | the last routers on an inventory's route remember it | crash, seeds 4 and 7: 70 over 4 s, then 17. With seeds 1 and 8, 1 of 118,000 is over 8 s and none over 10 s |

Inventories now cost 0.63 kbps per tab in `misbehave.yaml` at 10,000 tabs, against 0.51, and 2.3 against 1.6 in a cold start to 2,000 tabs.
At 10,000 tabs with five times the probes, no `Get` took over 5 s in `misbehave.yaml` (seed 1, 23,865 probes), and none over 4 s in `winner-crash.yaml` (seed 2, 30,098).

We expected the withholding root to be the main cause. It was a minor one: it still passes a retry on, and the replicas answer.

## Small sides of a split

The split tests had exempted every probe without a path during a tracker outage, which also hid links that the mesh had closed itself. With the narrow exemption seed 9 of `TestRandomSplits` failed: twelve sides of 2 to 50 tabs,
three more partitions, no tracker, and 5% of the tabs 3 s late. We ran its schedule with eight workloads and five times the probes, and searched the link graph for each late call. It had 19 violations in 5 runs.

| finding | change |
| --- | --- |
| The simulator failed every cut link 30 s after any partition's start, also those that a later one had cut 6 s before | it fails only links that were cut 30 s ago too. The two runs that showed this had 12 of the 19 |
| A side of 20 tabs was connected, but its routes were not, and the random walk rarely met the holder | a flood replaces the walk. It carries a budget and the peers that it has reached, so it needs no state and costs 128 messages at most |
| A link that had just become spare was closed in the first second of a partition, and was the last between two groups | spare links stay while a link has just fallen silent, or a third are silent |
| The only path led through a late tab, whose window was always full | such a tab can be a proxy, and an answer of one packet bypasses the window |

The last three were not measured separately, and the runs are chaotic. After the first three changes one of the eight runs had violations. On the final code, four workloads chosen because they had failed before have 3 violations in 2 runs.
In those that we traced, the only path led through a late tab, or through one that left 2 s into the partition. The exemption covers neither, so the default seeds can still fail by chance.
