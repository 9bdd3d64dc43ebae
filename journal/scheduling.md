# When to fetch

## Problem

Every request is paid, and a feed with random gaps of 2 to 12 s needs 1.8 requests per update to stay fresh. The budget of 1.5 holds only as an average over feeds. All figures are simulated; "model" is the single-feed model in `schedule/model_test.go`. `ledger.md` covers the limits.

## Tracking the phase

The plan travels from fetcher to fetcher, and each pass converts its times between clocks. Bounds that only narrow, as in 0.1.0, keep every error. The plan
instead moves its estimate earlier while requests find their version and later when one does not, with a step that grows during a long run of hits.
What the records show is kept as differences of provider times, which no conversion changes.

Model, a 5 s period, conversion errors of up to 15 ms:

| provider | requests per update | median delay |
| --- | --- | --- |
| with a clock | 1.00 | 49 ms |
| without | 1.09 | 76 ms |
| without, every conversion 30 ms early | 1.21 | 103 ms |
| without, every conversion 30 ms late | 1.08 | 248 ms |

The third row was 1.43 until a request that came too early soon after the last such request stopped moving the estimate earlier again.

## Blocks that appear late in their slot

In `mainnet.yaml` a request that comes too early at time t shows only that the slot began after t - 4 s, and with lagging replicas a bound needs two of them.
Leases therefore end about 0.7 s after the second latest early request, and delivery takes 0.45 s. Missed slots alone make the feeds 4% stale, against a target of 6%.

600 tabs, seed 1, each row adding to the one before:

| change | requests per update | stale | within 5 s |
| --- | --- | --- | --- |
| phase tracking alone | 1.286 | 10.6% | 99.2% |
| the request moves toward the lease's end | 1.334 | 9.3% | 97.9% |
| a tab takes the lease from all its feeds with the same slots | 1.327 | 7.9% | 98.2% |
| a later target within the lease; the ledger allows a slot's first request | 1.293 | 6.8% | 99.2% |
| a new phase is tested at once, the ledger cannot stop a feed in debt, and a first lease needs two responses | 1.285 | 5.2% | 99.8% |

One feed cannot afford the evidence: the second row ran many ledgers dry. The shared bound is computed by each watcher and never passed on, because a maximum
that circulates grows with every conversion error.

One answer from a lagging replica during the first search put a feed's phase 7 s late. Its requests then met further lagging answers at that phase, which
corrupted the lease too: 1,441 unmarked stale values. A phase now counts as confirmed only after a second early request, and until then the steps stay large.

After a missed slot the next request waits a quarter of the jitter longer than usual. At the usual phase it came too early in 13 of 200 runs of the model, and the block was then 12 to 72 s late.

## Pacing blind feeds

0.1.0 computed one gap per provider from gossiped sums, so a provider without sums had no limit. Each feed now corrects its own gap by the difference between its
requests and its budget, 1/16 per request. Waits that the ledger imposed are left out: they always find a version, and made the gap shrink into the next debt.

0.1.0 also polled feeds with many watchers at 0.72 times the gap, which took `blind.yaml` from 12.3% to 5.4% stale (commit 6051d33). That rests on gossiped watcher counts, and in a deployment
of only blind feeds no tab can check them, so forged counts could raise the bill to 1.76. It was removed. `blind.yaml` at 3,000 tabs is now 8% stale.

In `slow-world.yaml` the pooled savings first raised the mean to 1.52 to 1.55. Demands that the fetcher's own bound had capped were granted as if uncapped; fixing that left 1.52. Duplicate
requests were missing from the savings, and the mean of noisy ratios exceeds the ratio of the sums. Counting from the ledger and granting 85% gave 1.45.

## Learned periods

Two equal intervals in a row were first taken as a period. One irregular feed in 40 shows that by chance, and the mistimed request and its retry, on both sides of a partition, bought
one version 10 times. It now takes three.

## Feeds that stop

The requests that a version has left must last until its first one leaves the window. A constant ratio between them (3.5) leaves 400 s between the last two. A power
law, the time since the version was due growing as the 4.5th power of the request's index, gives 4, 18, 57, 145 and 310 s, and adapts to the smaller limit of a split.
In a test of two feeds that resume together, one wakes the other within 5 s; without that they took 24 and 132 s.

## One early version

Without a provider clock, a version that came 7 s early in a 12 s period was taken for the new phase. The next one was then asked for 7 s too soon, and found by the backoff 5 s late: 43% live
in `TestEarlyPublicationShortensLaterLeases`. The slots now move only if the following version is early too. With `as_of` that rule lowered the live time from 75 to 66%, because the early request extends the lease, so it does not apply there.

## A clock error that was counted twice

Over real WebRTC, 400 tabs with 40 feeds were slower than 0.1.0, and the whole loss preceded the fetch. The simulator showed no difference. We suspected cold connections, and listed each request's time after its publication
for 4 declared feeds. Two were requested 410 and 590 ms late, and gained only about 10 ms per update.

The first estimate of the provider's clock was too high, so the second version was requested too early. The next response corrected the estimate. But the phase also added the distance from its old deadline to the miss,
and forgets such a shift over 48 requests. A miss is now measured from the version's publish time by the current estimate. On the same seed, with 12 tabs in place of 30, those feeds are requested 30 to 110 ms after
their publication, apart from one request at 773 ms.
