# When to fetch

## Problem

Every request is paid, and a feed with random gaps of 2 to 12 s needs 1.8 requests per update to stay fresh. The budget of 1.5 holds only as an average over feeds. All figures are simulated.

## Who computes the schedule

Members could pass the schedule from round to round, but each pass converts times between clocks, and the bounds that find a block's phase without a provider clock would drift.
So the fetcher reports a raw observation, and every holder applies the same function to it.

## Sharing the budget

A feedback controller on requests per update would need minutes to settle. Instead peers gossip three sums: updates U, timed requests R, and the sum B of the gaps of polled requests.
Polled requests are about B / gap, so the gap that meets the budget is B / (1.43 U - R), in one step.

Averaging over all peers has a flaw at scale: a root's own last request weighs 1, and its share of the mesh's total weighs 0.2 at 150,000 tabs. A root therefore gives what it
counted to its next gossip partner. The memory was cut from 180 to 90 s in the same change.

We blamed that noise when `blind.yaml` at 10,000 tabs spent only 1.34 and was 14% stale. Printing the sums showed that the mesh-wide gap was itself 5.2 s, with a spread of only 6%: duplicate roots during warmup had
spent the budget. With those fixed it spends 1.42 and is 8.3% stale.

`blind.yaml`, 3,000 tabs, 4 minutes:

| budget | spent | stale | within 5 s |
| --- | --- | --- | --- |
| 1.1 | 1.10 | 29.4% | 78.5% |
| 1.3 | 1.29 | 15.0% | 89.7% |
| 1.43 | 1.41 | 7.3% | 95.1% |
| 1.5 | 1.49 | 3.7% | 97.7% |
| 1.8 | 1.76 | 0.15% | 99.95% |

The default is 1.43 and not 1.5 because roots cannot count the requests of fetchers that crash.

## Spending where the watchers are

A request costs the same for every feed, but freshness is counted per watcher. With Zipf popularity, the 12% of feeds above the mean have three quarters of the watchers. Gossip now carries a fourth sum,
the watchers of each update, and those feeds poll at 0.72 times the gap. They are charged the nominal gap, so the formula above still holds and the other feeds pay for it.

We found this through a miss: `peak.yaml` at full size was 99.880% on time against a target of 99.9%, nearly all from blind feeds (98.8%). The timeline showed single intervals at 99.0 to 99.7%, the size of one popular
feed. With the factor, `peak.yaml` was 99.917% on time, and `blind.yaml` went from 12.3% stale and 90.7% on time to 5.4% and 96.1%; the faster join was part of the same change.

The rest was noise. At 150,000 tabs a peer's share of the totals is a fifth of an update, so one request that finds nothing can make its reading infinite. Limiting the gap's change to 4% per request gave 99.995%. That limit then
caused two failures of its own. After a provider outage a small mesh took minutes to come down from 8 s, so the step now grows with the share. And on seed 404 one feed left the warmup with a long gap and was 96.3% on time, against a
target of 97%, so a gap over 1.6 times the reading now falls at once.

The factor at first applied during a partition too. In `outage.yaml` at 3,000 tabs, seed 303, both sides then polled one version four times, and one more request made nine. Without it, ten seeds have at most 8.

## Learned periods

Two equal intervals in a row were first taken as a period. One irregular feed in 40 shows that by chance, and the mistimed request and its retry, on both sides of a partition, bought
one version 10 times. It now takes three.

## Feeds that stop

Eight requests must cover 10 minutes, so the delays grow: 0.35, 4, 25, 75, 100, 200 and 200 s. Three things that looked like a stopped feed each silenced a healthy one for up to 240 s: seven
simultaneous winners of an open election, delayed reports of an older version, and a replaying fetcher. The first two are now recognized. For the third, the root dismisses a member that reports an obsolete record, which took `misbehave.yaml` at 5,000 tabs from 99.72-99.82% on time to 99.81-99.88% (6 seeds), and its longest wait from 105-113 s to 59-79 s. The opposite error: a
provider whose hint kept moving while the version did not was asked 25 times, so hints are ignored after three responses. A new root that had the version but not its count started again at one; it now infers the count from how late the version is.
