# Resuming after two faults of the provider

## Problem

Since failed requests count toward a version's 8, a feed has about five retries. `TestRandomFaults` seed 3 has an outage of 40 s, a split of 13 s within it, and a throttle that starts 14 s later. Six of 200 feeds then stayed stale to the end: 8.3% of the watchers' time, against a limit of 2%.

A log of each resume showed the sequence. The share stayed at 0.72 to 0.85 for 58 s after the split had ended, so the version limit refused the request that the first recovery had resumed. The resume stayed pending, and was used when the share returned, in the middle of the throttle. A version had one resume, so the second recovery had none.

## Options

Stale time from second 230, for that schedule with four seeds (simulated):

| rule | seed 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- |
| before | 8.3% | 11.6% | 0.0% | 3.1% |
| A failure that other feeds have too renews the resume | 8.7% | 0.0% | 0.0% | 0.0% |
| A new failure of the provider cancels a pending resume | 2.4% | 8.6% | 0.1% | 0.0% |
| The second, and the plan takes its flag from the ledger | 2.4% | 12.8% | 0.6% | 0.0% |
| The second, and failures are no sign that a blind feed has paused | 2.4% | 8.6% | 0.1% | 0.0% |
| **The last one and the first, which also follows a throttle** | 1.4% | 0.0% | 0.0% | 3.0% |

The last row is the rule now. One feed decides a run, so four seeds show a direction and not a rate, and seed 3 passes narrowly (99.09% on time, of 99%).

The first guess was that the resumed request only needed to be given back. That rarely applied: its fetcher has just seen a recovery, so it does not take the next failure for the provider's. A throttle is the provider's by definition.

A feed that fails alone still has one resume per version. Otherwise each success of another feed would use up one of its requests.

## What remains

- The slow return of the share after a short split was the first cause. It has [its own entry](share-return.md).
- Retries on both sides of a split take up to three of the five.
- A throttle that lets 8 requests in a row succeed resumes feeds early. The cost of that under a lasting rate limit has not been measured beyond the tests.
