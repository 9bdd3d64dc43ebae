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

## Limits

- A share under a quarter allows one request per version, so such a side buys at most one new version of each feed in 10 minutes.
- A side spends its ledger's surplus, and the mesh inherits that debt. A feed in debt that stops changing is then asked only every 90 to 120 s.
- If only one side loses the tracker, the other claims the whole share while the first keeps its own.
- If the ledger of one side reaches no holder when a split ends, a quiet version can be bought 9 times: 1 of 100 seeds in the test below.
- A side with a limit of 3 stops a feed until the split ends if that version had had its 3 requests when the split began.
