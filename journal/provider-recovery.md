# Recovery from a provider's outage

## Problem

`outage.yaml` at 10,000 tabs was 91.0% on time and 9.9% stale, against targets of 93% and 9%. All figures here are simulated.
The late updates, in thousandths of all, by the period in which they were published:

| period | before, d749f27, seed 1 | after, seed 1 | after, seed 2 |
| --- | --- | --- | --- |
| split, 0 to 150 s | 9 | 11 | 11 |
| tracker outage | 2 | 2 | 3 |
| provider outage; its length alone costs 25 | 43 | 30 | 30 |
| throttle | 20 | 16 | 16 |
| quiet feeds, pause and slow network | 18 | 11 | 8 |
| on time | 91.0% | 93.2% | 93.4% |
| stale | 9.9% | 7.4% | 7.2% |

A log of every request showed one cause behind most of it. The split leaves the timed feeds with a balance near zero. Each feed then spent its overdraft in the first seconds
of the outage, and the ledger made it wait up to twice the time since its last version.

## Decision

A feed cannot afford to detect a recovery promptly by itself: 8 requests in 10 minutes must be spaced geometrically. But an outage is the provider's, and every tab sees a dozen of its feeds.
So feeds retry rarely while others fail too, and a member that sees them succeed again makes its feeds due. It relies only on updates that it has received, and its own ledger still decides.

Each row adds to the one before. 700 tabs and 250 feeds, seed 1. The split's share estimate alone moves such a run by up to 0.5 points.

| change | on time | stale |
| --- | --- | --- |
| none | 91.3% | 9.2% |
| wake after a recovery; timed feeds keep a balance of 4 | 91.6% | 8.4% |
| no second device and no fast retries in a provider-wide failure; that balance as before | 93.3% | 7.0% |

The first row's wake took the outage from 41 to 29 thousandths, and the kept balance lost that again: blind feeds, which live on those savings, fell from 83% to 77%.

## What failed

- **A woken request at any balance.** With a provider that fails every first request, that is 2 requests per update without limit. It now needs the income of the overdue updates,
  or no more than one request per update. `TestCostLimitsHoldUnderFaults` has 500 worlds that wake after every failure.
- **Three successes as the sign of recovery.** A throttle that serves 42% gives three in a row every few seconds, so each feed used its wake during the throttle.
  With eight, 1.1% of the updates in the 10 s after it were late, against 9.7%.
- **No overdraft for repeated failures**, to keep it for later retries: 93.8% against 93.9% on seed 2, and a merge could then allow a request that was refused before.

## What remains

After the split the ledgers hold 18 requests per price feed that nobody made. The small side pays 1 / 0.39 for each request, a merge takes the larger spending, and the true cost was 2.
About 10 of the 18 are that difference, 3 an underestimate of the share, and the rest requests that both sides count while they merge. The deployment pays 1.31 per update while most feeds are at their limit.
The exact sum needs the large side's ledger to lower the small side's, so a forged one could too. We kept the rule that a message only adds to a ledger.

A feed that is quiet for 3 minutes while its provider's other feeds go on resumes after up to 165 s, because few members watch a second quiet feed.

With 10% lagging responses a chain costs 1.27 requests per block. Lag alone makes that 1.11 and an empty slot adds about 0.08, and 49 blocks give a deviation of about 0.05, so 28 of 100 runs exceed 1.3.
`mainnet.yaml` is 4.2% stale from its two empty slots, and 1.2% because a lease ends within about 0.1 s of the next delivery. Earlier requests would trade that for cost. We changed neither.

## The end of a pause

A member woke its feed only if it also watched another that had paused. Peers now gossip the endpoint's last pause. Two rules keep that from wasting a version's last requests:
only a tab that had unchanged answers during the gap reports it, because every tab that wakes from sleep sees a gap, and a reported pause must have started within 30 s of the feed's own.

That does not help where one feed pauses alone, as in the audit: its siblings give the same responses whether it has resumed or not. The 8 requests of its last version must then cover 10 minutes.
Evenly spaced they would leave 86 s between two, also after one missed slot. A 12 s feed has used six after 36 s, to find the next two slots on time, and the last two follow at about 110 and 280 s.
A pause of 2 minutes thus ends 145 s late for that feed and for a blind one, and 40 s late for a 2 s feed (simulated medians). If both sides of a split spend a request meanwhile, none is left, and the feed waits for the window to pass.

## Two tabs on each of two devices

A browser test of an outage made 10 or 11 requests in 12 s in 3 of 9 runs, against 5 to 7 otherwise. The log of failures keeps one entry per device, but each tab knows only its own successes. A second tab's failure
replaced the entry of the tab that the provider had served, the weight fell under the limit, and the next member went at once. The entry now keeps that proof. In a core test of 200 seeds, 28 of those in which the feed had a value
made over 9 requests before, and none does now.

Two devices that the provider has never served still back off only by their own cooldowns and the ledger: the worst seed made 19 requests in 12 s, and 27 in 10 minutes.
