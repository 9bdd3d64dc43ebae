# Joining, and growing from one tab to 150,000

## Problem

The tracker may only make first contact, and at most 3,000 tabs should be on it. A scenario grows the mesh from one tab to 150,000 in 90 s. We expected the
steady state to be the hard part. It worked nearly at once; growth took more changes than everything else together. All figures are simulated.

The rules below on who pays were replaced by [shares](shares.md); their last commit is 6051d33.

## Design

- **Who answers.** The tracker hands an offer to a random member of the swarm, so routers must outnumber waiting tabs. Every new router stays for 6 s,
  which scales with the arrival rate and needs no estimate. A newcomer keeps other newcomers' offers and answers them once it is a router.
- **Who pays.** Our first rule was local: pay with six neighbors, or with a third of the tracker's count. Twenty thousand tabs in a cold start then bought one version 259 times,
  because any cluster of six paid. Now the founder that the tracker reports to be alone sets a flag that spreads over links, and an island gets it only by reaching a third of the count.
  A tab that has seen the tracker fail waits 15 s before it believes a low count: after an outage the first tab back was otherwise "alone".
- **The direct fallback** is off. 1% of 150,000 tabs buying 11.6 feeds every 5.5 s is 3,200 requests a second, against 350 for the whole mesh.

## What failed, in order

| symptom | cause | change | result |
| --- | --- | --- | --- |
| 3,000 tabs never recovered from warmup: 87% stale, 742 kbps | congestion collapse | see [congestion.md](congestion.md) | recovery within 30 s |
| 795 of 2,000 feeds had several confirmed roots | we skipped the root's lookups when the feed was within its near radius, which is everything for a peer with few links | always look up, and count only an answer from a runner-up | 0 to 3 in steady state |
| 90% of routers lacked a bucket | a newcomer whose dials had failed looked like a member of a tiny mesh, and became a router with one link | promotion needs the routers that the first lookup named | false roots fell 3 to 10 times, but growth slowed |
| routers saturated by feed traffic at 200 to 500 routers | 2,000 feeds on so few peers | in a rush, newcomers subscribe only once the mesh has 3,000 routers or the rush ends | promises held; 1.7 times per 4 s |
| a quarter of routers lacked a bucket of 32 or more | full routers evicted links that only the other side needed; a joining neighbor counted as a route | no eviction in a rush, one link per bucket, full routers advertised and avoided, promotion with up to two slow buckets | 2.5 times per 6 s at 30,000 tabs |

Routers at 60 s of a 30,000-tab warmup, by the number of newcomers that one router admits at a time, before the last change: 7,348 with four, 6,186 with six, 5,621 with nine.
We had assumed that admission was the limit. It is free links: each generation adds about 13 links to every router before it, so routers four generations old are full.
Admitting one or two at a time (2,530 and 3,578) was slower too. We guessed three times at the cause of the missing buckets and tuned admission twice, with no gain,
before printing the state of the affected routers, which showed both causes in one line each.

A cold start at full size still bought one version 17 times, between 20 and 40 s. Asking the tracker for a second count before paying, added for another reason, then kept the founder from paying
at all for over 45 s. Now a mesh pays from 1,500 routers, and a root in a rush repeats its lookup every 2.5 s and waits while it is dialing a closer router: at most 5 requests per version in the first 65 s.

## From a doubling time of 4.5 s to 3 s

At 4.5 s, 500,000 tabs were still joining when the warmup ended: 5.1% stale, and one version bought 60 times. We had concluded that only a parallel construction among the
waiting tabs could be faster. That was wrong; four local changes were enough. Routers at 40 s, when 40,000 tabs arrive within 31 s:

| step | routers | what we saw |
| --- | --- | --- |
| open dials: one message finds a router and offers it a link | not run at this size | at 60,000 tabs, doubling in about 4 s. Joins still took 4 to 7 s, and the oldest 2% of routers were congested |
| descriptions of 150 B, not 374 B | 10,419 | congestion fell to 1% of routers, and joins were no faster, so bandwidth was not the limit that we took it for |
| any router with room accepts after three hops | 12,280 | |
| a newcomer raises its estimate from its own lookup, and keeps rejecting implausible answers | 18,184 | see below |
| an offer or answer whose path has closed is routed by key | about 23,500, of 60,000 | 12% of them had been dropped, each costing a timeout of 4 s |

The large step came from printing the routers that lacked a bucket. Many had been promoted with their "nearest" routers in bucket 0 to 4, of 10. Their lookup had ended at a gap, and the test for that
uses the size estimate. Averaging follows growth so slowly that we compute a lag of about 20 times. Each such router was a new gap. The estimate is still 6 to 10 times low in a rush, and recovers in 20 s.

With all five, a mesh grows from 150 routers to 60,000 in 28 s, against 48 s from 110, and 8 s later 2% of routers still lack a bucket. Admitting six newcomers at a time was faster still (59,907
routers against 33,466, of 150,000), but 97% of them lacked a bucket and 268 feeds had two confirmed roots, against 72. Staying frugal three times as long, and advertising fullness later, changed nothing.

The model had charged 374 B for a description, which is the limit of our format and not its size. Addresses are now packed, and a test holds a dual-stack Chromium offer to the model's 150 B.

## Receive-only tabs kept a mesh from being founded

A browser test with one tab and four receive-only peers failed in CI with all five isolated after 60 s. It had passed in every local run, and we had not looked at its duration.
Each waiting tab founded a mesh with probability 0.8 over the tracker's count, but that count includes tabs that never found one. The only candidate drew at 16%, lost all eight draws in a quarter of its
connections, and then backed off. No scenario has receive-only tabs, so the simulator could not show it.

| option | verdict |
| --- | --- |
| widen the threshold with each attempt | not built: in a cold start most tabs get no answer for several attempts, so it would add islands there |
| announce receive-only tabs as seeders, and use the tracker's two counts | not built: it needs a change in each driver, and relies on how other trackers treat seeders |
| a flag in the offer, and the flagged share of received offers (chosen) | the draw is unchanged where no tab is receive-only |

With one unflagged offer as the prior, a tab among 30 receive-only ones still missed 20 s in a simulated run; half an offer passes 40 seeds. The browser test, on real sockets, 24 runs each on a busy host:

| | failed | duration, of which 10 s is a transfer |
| --- | --- | --- |
| before (db46be9) | 2 | 23 to 70 s |
| after | 0 | 17.1 to 17.3 s |

## What is left

Growth is still exponential, so a cold start keeps its promises but leaves tabs loading for tens of seconds. If 80% of tabs pause for 20 s, they all rejoin through the tracker, and
a `Get` took up to 15 s (6 probes of 2,500 tabs).

## False roots when the tracker returns

`outage.yaml` at full size, seed 1, at commit 389a530, bought one version 9 times. Seeds 8001 and 8002 hold, and so did seed 1 two changes of the core earlier, so the fault depends on timing.
The feed had stopped changing, and its root made 6 of the requests on schedule. A trace of every root of that feed explains the other three:

| time | event |
| --- | --- |
| 310 s | the tracker returns after 60 s; over 20,000 tabs then connect to it |
| 319 s | routers with no record of the feed, and up to a few neighbors near it, begin to take themselves for its root |
| 324 to 328 s | some of them pass the root probes and start rounds with a count of zero, which buy the version three times |

The true root had 85,000 watchers throughout. A feed that stops changing plans up to 8 requests in 10 minutes, so it has no slack for such a root.

A second trace logged every founder, and every round that a root started without a schedule. **One tab founded a mesh at 312.6 s**, when the tracker counted 3. It had opened 5 s earlier, so it had
not seen the outage, and the rule that keeps waiting tabs from founding for 15 s did not apply. The waiting tabs joined it faster than they reached the old mesh's 24 greeters. No router judged that mesh
to be the main one; it inherited that state over a link, while its tables still led only to itself. It started 425 such rounds in 15 s, from routers that had joined at most 16.8 s before.

| option | verdict |
| --- | --- |
| keep that tab from founding | not built: it cannot tell a restarted tracker from an empty one, and any waiting tab may found after 15 s |
| wait until a new router's estimate agrees with the tracker's count | not built: the false roots' estimates ranged from 1 to 18,000, and 88 of the 425 were over 1,000 |
| plan 5 requests for a quiet feed, not 8 | not built: it hides the repeated purchases, and finds a resumed feed later |
| a new router that saw the outage starts no first round for 25 s | the tabs that opened after the outage would still buy |
| the same, told to neighbors in the hello (chosen) | 425 rounds became 0, and the most requests for a version fell from 9 to 7 |

At first each router compared its own count from the tracker with 100. The first tabs to announce see a small count, and a test of 600 tabs still repeated one request; the flag now includes the count.

The price is paid when there is no older mesh, or the feed is new. With 300 tabs behind an outage of 40 s, the median first value comes 65 s after the tracker's return, against 46 s. A feed first watched
20 s after the return loads in 22 s, against 1.6 s. If the old routers stay away for 30 s, the two meshes each buy, as in a partition.
