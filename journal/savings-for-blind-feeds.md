# The savings that blind feeds live on

All figures are simulated. A blind feed needs about 1.85 requests per update to stay live, and gets all beyond 1.43 from what the provider's timed feeds save.

## Under churn

In `short-visits` blind feeds were 41% stale at 1.19 requests per update. Timed feeds cost 1.29 there, which leaves 3.5 requests a second, but a log of every request showed a pool of zero.
A price has 0.29 repeated requests per version: 0.12 beside an announced request whose result is late, 0.11 by a member that has heard no announcement, and 0.05 after an early one. Four errors counted those too often:

| error | change |
| --- | --- |
| Two fetchers that find one version each reported both requests. | The root reports each round, once. It also hears of the requests of crashed fetchers. |
| A request whose result came after the next version was found entered the excess twice. 60% of the timed feeds had one of over 2. | It counts when it leaves the list. |
| A feed with an excess withheld its savings to repay it, and still reported its overdrafts. | It reports neither. |
| The second fetchers of the top 2%, which need no savings, were still deducted from them. | They are not. |

| `short-visits`, seed 7101, one run each | blind feeds stale | all | requests per update |
| --- | --- | --- | --- |
| 2,000 tabs, 3 minutes: before | 24.5%, and rising | 4.4% | 1.31 |
| all four changes | 13.4% | 2.7% | 1.34 |
| 3,000 tabs: the last three changes alone | The pool still fell to zero, and the run was ended. | | |

The last three gain nothing without the first, and were not measured apart.

At its full size and the last commit, the scenario is 3.9 and 5.6% stale (two seeds), against 6.7 before, and blind feeds 30% in the worse run, against 41. **It then costs 1.37 and 1.38, over its target of 1.35,** which it met at 1.28.
Half of that rise is the blind feeds' polls. The rest is on timed feeds, which went from 1.28 to 1.36 beside other changes to elections and transport.

| a fifth of the fetchers crash after the fetch, throughout | 0.3.0 | before | after |
| --- | --- | --- | --- |
| blind feeds stale at 1,000 tabs, seed 7101 | 3.8% | 3.6 | 3.1 |
| at 5,000 tabs; the first two are [earlier runs](late-fetchers.md) on other seeds | 3.6% | 13 | 5.0, and rising at the end |

In `winner-crash` itself they are 1.1% stale at 5,000 tabs.

**What failed.** Waiting longer for the result of a member whose link is slower than the others, by half of the difference, took the first kind of repeat from 7.9 to 7.0% of the versions, which is within the noise. It was not kept.

**What stands in the way.** All savings together pay for about a third of what blind feeds lack in `short-visits`. Only fewer repeated requests leave more.

## After a split into small sides

`six-sides` was 6 to 10% stale from 10 to 20 s after its split, and up to 7% again from the sixth minute on, nearly all of it on blind feeds. The balance of the median timed feed had gone from 31 requests to zero, so half of them saved nothing for ten minutes.

| change | run | by itself |
| --- | --- | --- |
| Anchors skip the versions that no lease needs. | 600 tabs, seed 7101 | The worst 10 s of the last four minutes: 3.0% became 1.6, and their mean 1.8% became 0.2. During the split it costs 1.3 points. |
| A merge charged each listed request of another side 4, although 4 already stands for all sides. It now charges 1. | 1,500 tabs, seeds 7102 and 7103 | 10 to 20 s after the split: 5.6 and 5.5% became 4.1 and 5.3. |
| A blind feed with a longest interval has anchors, which request at that interval. | 600 tabs, seed 7101, together with the skipping | Blind feeds are about 77% stale during the split (*computed*) in place of all of it. All feeds: 58.4% became 56.6. |
| No watcher volunteers on such a side. It could not pay, and cost the anchors behind it a step. | 1,500 tabs, seeds 7102 and 7103 | The worst 10 s of the split: 60.3 and 59.8% became 59.1 and 58.4. |

Members also look again as soon as their share returns, and not at their next tick, and the plan of an anchored blind feed is that of the whole share. These two were not measured apart.

| `six-sides` at its full size | worst 10 s of the split | 10 to 20 s after it | worst 10 s later |
| --- | --- | --- | --- |
| target | 60% | 3% | 3% |
| before, seed 7101 | 61.8 | 7.6 | 3.4 |
| after, seeds 7201 and 7202 | 56.2, 54.4 | 2.0, **5.9** | 0.3, 0.8 |
| after, seed 85028, at a later commit | **62.8** | **3.6** | 0.9 |
| after, seeds 7102 and 7103, first 100 s | 59.1, 58.4 | **4.1, 5.3** | |

The skipping has a price: in 37 of 48 runs of five sides without publish times, a side that follows the feed is live for only half to three quarters of the time. That was not isolated.

**The 10 s from 10 s after the split still miss 3% on most seeds.** Second by second, at 1,500 tabs: the sides have one label after 5 to 8 s, timed feeds are live after 9 s, and the claim returns the share after 11 s.
Until 2 s later blind feeds have only their anchors, which leaves 8% of all time stale. Their shortlists then have members of six sides, and some take another 5 s to request.

| attempt | result |
| --- | --- |
| A router watches 2.5 s less once it has had 24 advertisements in a row of its own component | The share returns 2 s sooner, for about 1 point. But beside a sixth that stays apart, one router in 80 has such a run, and only an abort within about a second keeps it from claiming. Not kept. |
| The same after 48 advertisements | No router has that many in time: the run is identical. |
| Blind anchors poll early after those 24 | About 4% against 4.1. It was measured before the merge's charge was corrected, which had left them no balance. |
| Anchors do not register again when the share returns | 4.7 and 6.2% against 5.6 and 5.5. Three of them then request at once. |

## Without any savings

`blind` has only blind feeds, so its pool is zero. It misses its 10% of stale time: 13.9% at 10,000 tabs. The 8.3% of 58ebaf6 cost 1.44 per update; since the [excess](excess.md) spaces the polls, the feeds spend 1.36.

| | 0.3.0 | 79cdb226 | with the changes above |
| --- | --- | --- | --- |
| 100 tabs, 100 feeds | 9.8% | 10.1 | 10.2 |
| 750 tabs, 150 feeds | 11.5% | | 12.9 |

The difference at 750 tabs is not traced.
