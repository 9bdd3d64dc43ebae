# Bounding the bill when the mesh splits

## Problem

In 0.1.0 one flag gave the right to pay, and every group that split off kept it. Ten slow seconds during a tracker outage bought one version 167 times, a twelve-way
partition cost 3.0 requests per update, and a long two-way one 2.0. Three further modes each covered one failed run. All figures here are simulated unless stated.

## Design

Each component has a share, and the shares add up to at most 1 (`internal/core/share`; `docs/protocol.md` has the rules).

| question | options | choice |
| --- | --- | --- |
| what to measure | the ratio of two size estimates; the fraction of links that survive | Links. Size estimates take a minute to follow a split, and can be wrong by a factor of 50. |
| how to average | levels; their logarithms | Logarithms. A loss is then an addition, which commutes with averaging, so routers can sample at different times, splits nest, and a link that answers undoes exactly its part. The geometric mean errs low. |
| merging | add the shares; keep the average or the higher one, and claim the rest | No adding. The fragments of one side each measure that side's fraction, so their sum is too high. Two overlays also keep two shortlists until they have merged. The price is about 20 s at the lower share. |
| who is on the tracker | a draw from the size estimate; the lowest id in each of 32 regions | Both. With 24 routers drawn before a split, a side of 1/16 has none in a fifth of the cases, and would be invisible to a claim. |
| how a sighting spreads | a gossiped time; a new attempt that aborts the current one | A new attempt. The component's id stays, so the ranks of two components are stable. |

Only the chosen options were built, except where the next table says so.

## Accuracy

| | result |
| --- | --- |
| 70/30 split of 1,000 tabs, five runs | 0.696 to 0.701 and 0.285 to 0.300, constant for 10 minutes of churn; all routers within 0.05 after about 8 s |
| sum of the shares after up to three nested splits into up to 20 sides, random graphs | highest of 90 to 600 samples: 1.00 with 8 routers, 1.11 with 30, 1.04 with 200, 1.00 with 1,000; never over 8 requests per version |
| 30% of 1,000 tabs crash within a minute, twice | the recorded level stays at 1; about 2% of routers are waiting for probes at any moment |
| 90% of 3,000 tabs crash within 10 s | live again about 25 s after the last crash |
| twelve-way partition of 3,000 tabs ends | one component after 4 s, live after about 22 s |
| real sockets: four stopped peers on npm's tracker | a newcomer is live after 7.8 s; in 0.1.0 not in 240 s |
| real sockets: twelve peers behind NATs, no STUN server | the first pays, and eleven show `isolated` |

Both sides count the same lost links, so their errors add: 150 tabs in two halves settled at 0.52 and 0.49, which only the tracker can correct. Each loss therefore has a margin of one standard error, 2% at that size and none where all routers are linked.
Two standard errors put a side of 0.35 under 0.30.

Old tabs link more to each other, so a split by age is not a random sample: two sides of 35% each measured 0.42. Splits by network or region are independent of ids and age.

## What failed

| symptom | cause | change, and its effect by itself |
| --- | --- | --- |
| 400 tabs that waited for the tracker repeated 30 requests of the old mesh | one link gave their overlay the whole share, long before its lookups reached the old roots | The side that gains keeps its old share for a while: 30 became 3. Newcomers inherit the latest such limit, and it lasts at least 10 s: 0 in 12 seeds. |
| a side of 87% and the rest allowed 9 requests per version | levels from 0.9 counted as 1, and half of the routers took a loss of 13% for churn | Rounding from 15/16: 7 of 1,740 samples became 1. Counting losses from a twelfth: 0. |
| a group of five had a share of 0.53 for a second | it averaged with a router whose own sample was still open | No averaging during a sample. |
| a claim took 36 s and not 16 | one router lost two packets, and each loss aborted the attempt | Only a loss that remains after averaging aborts it. |
| a newcomer among 40 sleeping tabs claimed beside one that was awake, in 1 of 40 seeds | three offers per member miss one in 5% of attempts, and a busy router's refusal was silent | Open refusals, and offers until the miss probability is 0.7%: 0 in 480 runs. One sleeper delays a new mesh by about 6 s, and 40 by about a minute. |
| `many-splits` bought a version 21 times | routers whose links were all silent still advertised 3,000 tabs. Each outranked the real sides, saw none of the other 20, and claimed | The size counts only links that answer, and the estimate is scaled by the share: 5 requests. |
| the 30% side of `long-split` was a third stale after 50 s | with a limit of 2 requests per version, two members that started together used both, and the feed stopped for 10 minutes | Such a duplicate counts only until the next version is due: the highest stale fraction from 10 to 60 s fell from 0.10 to 0.01. |

We first blamed the overlay for the last row. Counting routers with an empty bucket showed that it was repaired after 8 s, and the duplicates went on for a minute.

## The end of a split

Links that answer again restore the share at once, while each side still has its own shortlist and its own count of a quiet version's requests. Two of 200 random
schedules bought a version 9 times. The test for it splits 30 tabs 75/25 for 16 s, and the feed stops during the split. Each row replaces or adds to the one before:

| change | seeds with over 8 requests |
| --- | --- |
| the root reads the ledger of a peer that reads | 4 of 12 |
| a member whose share has risen reads the holders, and waits two steps | 2 of 12. The wait put it into the step of the third member. |
| a version that was polled in a split keeps one request in reserve | 0 of 12, but a feed whose sides had used 7 then stopped for 9 minutes. Removed. |
| the member registers again as soon as its share rises, in place of the wait | 4 of 60. In three, two members with different lists each ranked first. |
| the last two requests are declared two steps ahead, and the higher ticket waits | 1 of 60 |
| the read carries the ledger, in place of the root's read | 0 of 60, 1 of 100 |

All 200 random split schedules then kept both cost limits; two reached 8 requests for a version. In 14 the mesh missed 99% on time or 2% stale 95 s after the last fault.
Two causes were a phase that one lagging answer had put 10 s late, and one request listed under eight ids. With both fixed, 3 of the 14 still miss; one is a quiet version whose sides had used all 8 requests.

After the departure in `many-splits`, 3% of the tabs stayed stale to the end. Their feeds had lost all holders, and the new members rebuilt the round from the last notice,
whose due time included a wait of 10 minutes for a share that had since returned. The rebuilt round is now due at most 5 s after the lease: 0.03 became 0.00.

## Claims during steady loss

Every loss aborted the attempt, because the routers just lost have the claimant's id and the tracker cannot show them. Under steady loss no claim completed. The same fact gives the rule:
an attempt proves something only about losses older than the id. Routers therefore average a second deficit, of the losses since the id was drawn, and a claim leaves exactly that.

| option | verdict |
| --- | --- |
| cancel each loss 16 s after it happened | Needs a new id every few seconds, and a router cannot tell its own component's last id from another's that soon. Not built. |
| the id carries its drawer's deficit, which the claim cancels | One router's deficit is off by up to 0.3, and that error would hide a later split. Not built. |
| a second averaged deficit, with the id's age | Chosen. Each router assigns its own losses by time, so the sum is exact. About 5 bytes per gossip message. |
| a claim of 11 s where the tracker has had no outage | Would gain 5 s, and leave no margin for slow links. Not built. |

| 3,000 tabs, 100 feeds | before | after |
| --- | --- | --- |
| 45% crash in 30 s, three times in a row: lowest median level | 0.19 | 0.54 |
| the same: stale; worst 10 s | 8.4%; 100% | 0.35%; 1.8% |
| `many-splits`: from the heal to the share (one seed; three) | 25 s | 18 s |
| `many-splits`: from the start of the 90% departure to the share | 34 s | 30 to 31 s |

The departure takes 10 s, its last losses are recorded 3 s later, and the claim takes 16 s. 0.1.0 was live after 20 s because it bounded nothing.

A sample counted every probed link as lost, so each one took the share to zero for a round trip, and members missed their step. A link now counts once its answer is overdue. On three seeds,
with half of the winners crashing, that lowered the cost from 1.17-1.19 to 1.14-1.16 and p99 from 2,229-2,843 to 2,011-2,347 ms. With 30% leaving in a minute p99 did not change beyond noise.

## Slow links in a split

One of two runs of `overload.yaml` (1,000 tabs in real time on one core, 0.35 to 0.4 cores when steady) bought a version 28 times, while events ran up to 3.9 s late. The same few routers paid for many feeds.
Silent links kept their last round trip and were the median on the smaller side, so every working link was slow. A router with only slow neighbors has an empty table, took itself for alone, and was
the root of every feed with its side's share. The median now covers working links, and a router is alone only if no router answers. A simulated 60/40 split of 600 tabs with 1.2 s of latency
went from 71 and 77 requests for a version to 5 and 5. The two changes were measured only together.

## Other failures after a split

| symptom | cause | change, and its effect by itself |
| --- | --- | --- |
| a side of 13 of 44 peers stopped at once with the status `expired` (real sockets) | it had 12 of 46 routers. The record has no shares, but an estimate under 0.25 allows one request per version, and no request followed the first 2 s | A stale feed shows `isolated` under a share of 0.75. A second request from a share of 0.21 would still add up to 8, but would use the margin for sampling errors, so the limit stays. |
| a router on a side of 5% had a share of 0.14 for 3 s | two of its 15 links survived, and its idle neighbors had not sampled yet | A router that has lost most links tells the others: over 3.2 s in 7 of 28 seeds became 0. Two more of the 30 keep a share just over an eighth either way. |
| during steady loss in 150 tabs, 45 routers changed back and forth between two grants | one router completed an attempt as another aborted it, and each router took whichever level looked higher | A replaced grant is refused for 8 s. Routers that had the aborted label still keep their old level for about 20 s. |
| one feed stayed stale for 25 s after the share returned | each member rebuilt the round as due 5 s from then, lost its step, and was replaced by one that did the same | The bound counts from the notice: the worst 10 s from 35 s after the heal fell from 1.6% stale to under 0.1%. |
| one router of 300 had no share 40 s after the latency spike of `islands` (simulated) | it opened a sample while its typical round trip was still 8 s, so the sample's timeout was 64 s, and an open sample blocks averaging | A sample ends within two timeouts by the current round trip, and a postponed exchange follows that end. |
| a `Get` failed after 30 s on a side of a sixteenth | about 3% of the offers reach a router of that side, and the tab sent ten every 3 s | Ten a second while a `Get` is pending, and from the loss of the last router but one. At five times the probe rate, calls over 18 s fell from 7 to 1 in four runs. |
| a `Get` took 10.4 s during the 90% departure | its proxies and then all its links crashed | The same change: calls over 8 s fell from 7 in four runs to 7 in eight, and none of those eight was late. The slowest took 9.6 s. Halving the retry interval gave no gain beyond noise, and was removed. |

## Limits

- A share under a quarter allows one request per version, so such a side buys at most one new version of each feed in 10 minutes.
- A claim leaves the losses of its last 16 s, and starts again if they are half of the component. Over about 3% of the routers a second, none completes.
- A side spends its ledger's surplus, and the mesh inherits that debt. A feed in debt that stops changing is then asked only every 90 to 120 s.
- [K16](fixes/K16-K26-shares-without-tracker.md) has the sides without a tracker, and the sum of the estimates.
- If the ledger of one side reaches no holder when a split ends, a quiet version can be bought 9 times: 1 of 100 seeds in the test below.
- [unseen-requests.md](unseen-requests.md) has quiet feeds in nested splits.
- A side with a limit of 3 stops a feed until the split ends if that version had had its 3 requests when the split began.
