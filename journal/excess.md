# The excess: a bound on what earlier updates pay for

All figures are simulated. "Model" is `schedule/model_test.go`.

## Problem

The ledger checked each request against the 10 minutes that end at it. A later window has the request but not the updates that paid for it, and a feed in debt
got two requests per version at any balance. In the model, 18 of 19 irregular providers broke the average, by up to 107 requests in one window.

## Options

| option | result |
| --- | --- |
| A token bucket of 8 for all requests | Exact, but rejected by reasoning: after one pause a single early request would stop a healthy feed for 6 minutes, and an outage could be probed 8 times. |
| Credit for the updates that the contract promises in the rest of the window | Rejected by reasoning: it trusts the contract, which a feed that skips slots breaks, and a bucket of one minute hides up to 14 requests. |
| Count the excess, and space requests by it | Chosen. The worst window of the 20 irregular providers is at most 9 over in 24 seeds each, and 8 such feeds together are not over in the tests. |

The excess is a token bucket's deficit, kept beside the window. Failures and the shares of a split are left to the window, because the updates behind them exist.
The spacing is the excess beyond a tolerance times the age at which recent versions were last seen unchanged. The mean interval would not do: it includes the wait itself, and runs away.

## What failed

| first version | effect | now |
| --- | --- | --- |
| The spacing alone | Eight feeds that slowed down together ended 2.4 requests each over, because the excess stayed at its tolerance. | Beyond the tolerance an update pays 1.34. On real peers that left 1.518, so from an excess of 6 it pays 1.22 if the feed has a contract. |
| A tolerance of 2, or that repayment from 2 on | A feed with an undeclared period of 11 s stayed throttled and lost its phase: median delay 3.8 s in place of 84 ms. | The plan lengthens its own gap from 2, skips polls between learned versions from 3, and the ledger acts from 4. |
| One tolerance for all | A feed without times never finished the search for its phase after a new epoch: 84% live in place of 95%. | 8 for a timed feed that misses no version. The first three versions of one are left out. |
| Older and held answers measured the age | With a stuck node in every second answer the gap grew to 72 s: 0.5 requests per block, 5% live. | They count as one period at most, and the gap starts at the last answer with the current version. |
| The gap could reach 5 minutes, and fell by a sixteenth per version | A feed without numbers that went from minutes back to 2 s stayed slow for over 44 minutes. | At most 75 s, and after five versions without a miss one request goes without it: 8 minutes, where it was 2 before. |
| Any unchanged answer measured it | With a third of the answers one version behind: 51% live. | The publish times bound it: 67%. |

## Cost

At 60 tabs, one run each:

| scenario | requests per update | stale |
| --- | --- | --- |
| `peak` | 1.134 to 1.134 | 0.03% to 0.03% |
| `blind` | 1.452 to 1.390 | 4.3% to 7.9% |
| `undeclared` | 1.363 to 1.244 | 1.2% to 2.7% |
| `slow-world` | 1.400 to 1.349 | 58.7% to 60.0% |
| `outage` | 1.178 to 1.180 | 5.4% to 5.2% |
| `long-split` | 1.321 to 1.347 | 13.8% to 12.9% |

Eight tests miss their live-time target, and are listed in `internal/core/missed_live_target_test.go`. Three had met it by spending over 1.5 per update: a provider that publishes early (67% for a target of 75%), a stuck node (36% for 40%), and a third of the answers one version behind (67% for 75%).
Four are blind feeds, which lose 1 to 6 points, and one is a batched feed whose times are always wrong (39% for 40%).

A round grows by 3 bytes, and by about 6 more while it has an excess.

## Limits

A feed that stops gets its 8 requests on top of its excess: see [K17](fixes/K17-quiet-feeds.md). [Batched feeds](fixes/history-8-ledger-15-slowdown.md) each have their own, with which the one whose times are always wrong meets its target again.

## A lagging replica's miss

With a third of the answers one version behind, a version needs 1.5 requests, which is the whole budget. The plan wasted more: it took a lagging answer for a request that came too early, and searched before the next slots. A miss that is later in its slot than an earlier find, by more than the jitter, now leaves the phase alone. Over 60 seeds the feed is live 91% of the time, up from 79%. Forbidding every probe before the publish time gave 89%, but would hide a provider whose clock is ahead. Leaving out the jitter cost chains up to 1.37 requests per block, against a limit of 1.3.
