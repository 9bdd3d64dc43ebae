# The bill and the blind feeds under churn

All figures are **simulated**, from one run each unless two are given. *Visits* is `full-short-visits` with 400 feeds. Other changes landed meanwhile, so compare only within a row or a table.

## Problem

At 150,000 tabs with short visits, a version was bought 16 times, the mean was 1.54, and blind feeds were half of all stale time. A quarter of the routers and half of the leaves also reported a share under 1.

## The share was not a cause

We expected that those dips starved the blind feeds. In *visits* with 5,000 tabs (seed 1), the averaged level was 0.96 to 0.97. A router's own open sample took 15 to 25% of them under 1, 3 to 5% under 0.85 and 0.2% under 0.7.
But all of them [presumed the whole share](share-return.md), and the mean share with which members paid was 1.00. The 9% of the leaves without any share had no router yet.
The share's messages are 2% of a router's bytes. So its rules were left as they are.

## Duplicates were

A log of every request gave the cause of each that found no new version. Timed feeds had 0.33 duplicates per update: 0.19 after an announcement whose result was late, 0.10 with no announcement heard, and 0.04 by members that both ranked first.
That left the pool nothing, so blind feeds were granted 4% of what they asked for. [Steps that follow the fetcher's path](churn-elections.md) removed most of the first kind.

## Changes

| change | run | before | after |
| --- | --- | --- | --- |
| [The rules for reservations](fixes/full-1-open-37-more-members-than-a-shortlist.md), in an early form | 150 to 3,000 tabs in 8 s on uplinks of 200 to 500 kbit/s, 125 feeds, seeds 1 and 2, with the share held at 1 | most per version 8 and 7; 49 and 51 versions with four or more; up to 1.9 per update in 10 s | 5 and 5; 4 and 4; up to 1.4 |
| the same, in a later form | *visits*, 14,000 tabs that double every 2.2 s, seed 1 | 7; 25 versions; 1.35 per update; 8.5% stale | 4; 8 versions; 1.31; 8.9% |
| the same, as first landed | *visits*, 3,000 tabs, seeds 1 and 2 | 1.27 and 1.29 per update; prices p99 2.6 and 2.3 s | 1.23 and 1.26; 2.9 and 2.7 s |
| Blind feeds are polled earlier where peers crash often: 0.5 s, and 1 s | *visits*, 3,000 tabs, seed 1 | blind feeds 3.9% stale; 1.24 per update | 2.4 and 2.1%; 1.24 and 1.26 |
| Four round trips earlier (about 0.6 s), and the gap follows a grant at once | the same | 3.9% | 1.4%; 1.25. Seed 2: 2.6 to 3.8% |
| Two reservations in a row last only a round trip, and a member uses one whatever its rank has become | traced cases only | a fetch waited 6 to 11 s behind a member that had left with its reservation | not measured apart |

The earlier polls follow the rate of losses that the routers already average for the share. That is 0.013 in *visits* and 0.0002 in `peak-500-feeds`, against a threshold of 0.006, so the steady state keeps its second fetchers.

The first row's feeds were 54 and 58% stale, against 51 and 50: where no root is confirmed, the bill wins.

## What failed

| attempt | result |
| --- | --- |
| A reservation for every takeover, or for each without a link to the member ahead | 1.16 and 1.17 per update for 1.38, but prices took 6 to 7 s at p99 for 3.7. Unused reservations lasted four of the root's steps, and a silent root cost two of the member's. With both shortened it still cost 0.5 s, for a saving that the new steps had made small. A single takeover now asks only if the feed has an excess. |
| A flag that any differing list of a holder sets, and only a reservation clears | 18% of all requests asked for that reason alone, mostly for members that had left. |
| A ranked member may pay if a holder has listed it first in this round | Proposed for the long routes of a reload. The test with 16 members then had 11 requests for a version on one of 10 salts, because a root that keeps dropping its list has a new first each time. |
| Smaller scenarios that break the limit | None did. In a congested surge the share falls to a third, which hides the fault, and with the share held at 1 the most was 8. |
| Refusing roots by their distance from the key, or counting unanswered lookups against them | Not built. The estimate of the routers lags in just those surges, and true roots were already unconfirmed for 45% of the feeds. |

## What remains

- A blind feed cannot be polled sooner than 2.5 s into its lease, and the pool is nearly used up at that gap: the grant fell from 1.8 to 1.2 times the demand. Deliveries that take over 2 s therefore still leave it stale.
- In a reload, routes to a root take 5 to 8 hops, and a member that has missed a result waits for that round trip.
- A new ledger counts the ten minutes before its start as one request per update, so a feed can spend that surplus in its first minutes. Duplicates that spend it now make its takeovers ask first, but nothing else bounds the mean of a shorter time.
