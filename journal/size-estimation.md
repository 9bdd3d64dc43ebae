# Gossiped size estimates

## Problem

Sortition needs the number of candidates, and 30% of tabs may leave in a minute without saying so.

## What the research says

| method | why not |
| --- | --- |
| push-sum | lost packets and crashes destroy mass, so it must restart in epochs |
| extrema propagation, k smallest hashes | minima never forget a departed peer; 10% error needs 100 values per message |
| lookup density, as in libp2p's DHT | the right signal, but it keeps samples for up to 2 hours |

All of them estimate the whole mesh. The lottery needs the watchers of one feed, between 1 and 97,000.

## What we built

Two estimates, and neither decides a payment.

- **Watchers of a feed.** Each subscription carries the size of its subtree, and is repeated when that size doubles or halves. The root's sum sets
  the threshold for volunteers. Errors on different branches cancel: in sampled feeds it was within 30%. The same numbers order the children, so the estimate also pays for itself in latency.
- **Routers in the mesh.** The distance to the fifth nearest router gives a local density with 45% noise. Neighbors average it in every gossip
  exchange, and each round takes 20% from the local value again, so nothing needs to be forgotten. It sets how many routers stay on the tracker and detects a rush.

## A wrong guess

We first averaged the spacing arithmetically, because that is unbiased. In a mesh that had just grown to 6,000 peers the estimate read 51, 97, 182
and 335 at 8 s intervals: an old spacing 100 times too large dominates a mean. Averaging logarithms, with the bias removed by the constant
exp(digamma(5)) = 4.509, gave 495, 1,963, 3,740 and 4,910 in the same test.

## Measured (simulated)

Estimate over true router count in `mass-departure.yaml` at 150,000 tabs, where 30% leave silently between 20 and 80 s:

| time | routers | 1st percentile | median | 99th percentile |
| --- | --- | --- | --- | --- |
| 10 to 20 s | 149,400 | 0.71 | 0.92 | 1.28 |
| 30 to 40 s | 134,300 | 0.78 | 1.06 | 1.57 |
| last 10 s of the departure (an injected factor of 50 divided out) | 104,500 | 0.81 | 1.10 | 1.63 |
| 10 s after it | 104,600 | 0.78 | 1.03 | 1.50 |
| 20 s after it | 104,600 | 0.77 | 1.01 | 1.43 |

The median lags by 10% at worst and is within 1% after 20 s. The spread between peers is permanent: it is the price of taking in the local value every round.
Errors of 50 times in both directions left the cost of prices at 1.02 requests per update. At 30 tabs they did harm: with an estimate 50 times too high every router left the tracker, and a newcomer
founded a second mesh. Routers now also stay while the tracker's own count is low.
