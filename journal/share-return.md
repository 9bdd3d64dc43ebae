# The share returns sooner, and a majority presumes it

All figures are simulated, from single runs unless they say otherwise.

## Problem

After a split of 13 s the share stayed at 0.72 to 0.85 for 35 s more, and then fell again. A mesh of three that lost one peer repeatedly stopped its feeds for up to a minute (real sockets).
In `short-visits` the averaged level was 0.98, but at any moment a quarter of the routers and half of the leaves acted on less, from their own samples. Blind feeds then got no savings, and were 31% stale.
Forcing the share to 1 gave the limit of any rule: 2.4% stale time in place of 5.6% (1,000 tabs, seed 902).

## Causes and changes

A log of each second's labels, grants and limits found these.

| cause | change | effect by itself |
| --- | --- | --- |
| Reliable messages from before a split arrive after it, with a whole share and the old label. Their receivers took that label, and the others aborted the claim on seeing it. | Reports carry their time, and an old one is not merged. | Two aborts of 8 s each are gone. |
| A claim took 16 s at any size, which covers a tracker's backoff and the largest mesh. | Without a recent outage it takes one or two announces, plus twice the time to reach all routers, and sends enough offers to finish its search in that time. | 4 s for three peers, 9 s for 60 and about 10 s for 600. `six-sides` is 6 to 10% stale from 10 to 20 s after the split, for 17%. |
| A loss of half restarted an attempt, and any loss delayed its end. | It restarts only if it would leave more than it cancels. | A mesh of three that loses a peer every 4 s is over 95% live; it was 58 to 83% without that. |
| One router's sample lowered its share, and that of its leaves. | A majority **presumes** the whole share until the tracker shows a contender. | `short-visits`: 5.6% stale became 3.3%. With 80% silent exits among 600 tabs, all changes together took 0.9% to 0.2%. |
| Among routers that pause, a new label spreads so slowly that the old one passes for a contender. | Two shares that add up to over 1.4 abort a claim, but do not end the presumption. | With 2% of 600 tabs freezing each second for 10 s: 2.9% stale became 1.8% (3.2% before all changes). |
| A router that was promoted before it had a grant waited 22 s for its overlay to merge, and newcomers inherit that limit. Half of a growing mesh had no share. | A limit ends once two thirds of the neighbors are free of it. | The worst 10 s of `short-visits`: 14% stale became 4%; the run 2.3%. |
| Two halves of 40 tabs estimated 0.45 and 0.38, and no claim succeeds in a split. | Shares that add up to under 0.92 rise in proportion. | 0.48 and 0.40 after 25 s. |
| The ledger charges a stopped version for all that the other sides may have used, in case they have left. | Routers notice that the routers which they had lost are back, and the ledger drops the charge. | Two of 200 feeds no longer stay stale for 10 minutes in `TestRandomSplits` seed 12. |

## Why presuming is safe

A presumed request costs 1, and the ledger takes it for known to all sides. It is made only if the measured share's own limit, floor(8 × share), allows it too. With c such requests the majority's limit becomes
c + floor(share × (7 − c)), and with the minority's that is at most 8 for each share from 0.58, if the two estimates add up to under 1. If they do not, a ninth needs five requests for one version within the presumption.
The minority's share on the tracker ends the presumption after about 5 s, and so does any failure of the tracker. Groups do not presume, because one request names versions with different counts.

## What failed

| attempt | result |
| --- | --- |
| Ignore the label of a router that has only just become whole | It hid the late messages and did not remove them. Replaced by their times. |
| Abort as often as a contender is seen | A label every 1.3 s for the whole split. Aborts are again 4 s apart. |
| Presume for the first three requests of a version | A dip at the fourth to seventh still charged unseen requests, and stopped a feed for 10 minutes in 5 of 16 runs with crashing fetchers. |
| Tell a merge by two settled labels that meet | After a tracker outage the sides draw their labels as they merge. |
| Delete the usual rate of losses, and claim continuously | Not built. The measured share would stay near 0.8 under churn, and a paused version would have 6 requests. |

## Random splits

200 schedules on new seeds (63001 to 63200, 30 to 80 tabs, at 4b74e7ff) kept both cost limits: at most 7 requests for a version, and 1.23 per update. Three failed otherwise: 63024 and 63066 by one and two `get` calls, and 63059 with 98.96% on time after its faults.

At 464fc81c, 200 more (78001 to 78200, 30 to 50 tabs) had no version with over 8 requests. Seeds 78009 and 78016 were 4.8 and 3.1% stale after their faults, which is not traced.
Seed 78123 reports 1.53 per update, and costs 1.17 in its last 100 s: a misbehaving tab alone watches 89 feeds, and the checker counts its requests but not their updates.

## What stands in the way

- A merge averages the sides' shares, so a side of 0.8 has 0.55 until the claim. Adding them needs a list of the sides that all agree on, and overlays that have merged.
- After a tracker outage a claim still takes 16 s, and the side that adopts another's grant waits up to 15 s more.
- A side of about 60 routers has so few links that each silent exit counts: its share fell from 0.26 to 0.18 in 3 minutes, and under 0.25 it stops. The smaller side of `long-split` does so at 200 and 400 tabs, and not at 1,000.
- In `short-visits` the share no longer matters. Three quarters of the slowest 1% of the prices wait for a fetcher, mostly because a root lists members that have left silently. Three quarters of the slowest first values wait for a first link.
- At its full 3,000 tabs that scenario is still 6.0% stale (seed 9105), although every joined tab presumes the whole share. Timed feeds cost 1.3 per update there, also without second fetchers, against 1.2 at 1,000 tabs.
  That leaves no savings, and blind feeds are 40% stale at only 1.18 per update. Counting a watched feed's savings from its first interval on changed nothing. [The savings were miscounted](savings-for-blind-feeds.md#under-churn).
