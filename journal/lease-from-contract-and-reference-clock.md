# A lease follows from the contract and a reference clock

## Problem

Each peer learned the provider's clock from the responses that it was judging, and checked it against a wall clock that it trusted to a minute. A replica that lags by 30 s and a device
that is 30 s fast then give the same inputs. Every fix added a witness (clock steps, floors, votes, neighbors' reports, the phases of sibling feeds), and every witness had a twin case:
the expected failures K2, K7, freshness-2, -5 and -7, oracle-1 and history-13 had marks that were late by 1 s to minutes. Two time limits of 2 minutes did the same for batches (tabs-5, pages-9).

## Rule

A record whose times bound the next version has the lease `max(as_of, publish time + shortest interval, hint) + publishDelay`, converted by an upper bound on UTC from an independent source.
Everything else is a minimum. [Protocol](../docs/protocol.md#leases) has the details. All figures below are simulated.

## Options

| question | options | choice |
| --- | --- | --- |
| Who converts UTC? | the fetcher, whose result travels as before; each watcher | each watcher. Otherwise a fetcher with no reference, or a wrong one, decides for the whole mesh, and a relay does for a signed feed |
| Where in its jitter was a version published? | always assume the end; narrow it by earlier publish times | narrow it. That follows from the contract and from times that no lag can falsify. The stateless prototype left `plain-rpc` 1.6% stale (300 tabs, 3 minutes), and this has 0.2% (default length) |
| A provider time in the future | follow that clock; no lease beyond 1 s | no lease. A clock that is 30 s fast hides 30 s of lag. A provider that is 3.4 s fast was 94% live and is now mostly stale, with no late mark |
| How long is that remembered? | 30 to 60 s; 10 to 20 s | 10 to 20 s, and always the previous record. The longer one kept a feed stale for over 30 s after one wrong time |
| Sources without usable times | tolerance of 1 s against the reference; today's minute | the minute. With 1 s, a healthy source whose publish times are a few seconds early would never be live (reasoned) |
| `arrivals.go`, `replicas.go`, half of `phase.go` and `lag.go` | delete; keep | keep. They serve the sources without usable times, which need no `maxLagMs` |
| Signed, with a publish time but no period | times only; the relay's word | the relay's word up to `maxIntervalMs`, where it can do no more than a lagging replica. Without that bound, times only |
| Older items that make a batch stale | two and an eighth, as before; one | one. It also ended the stalls of blind batches after a split: 3 of 60 seeds before, 0 of 120 after |
| What ends that? | only the version's return or an epoch; also a response that proves to be later | also the proof. Otherwise one withdrawn item stops a busy batch for good |

## Results

2,000 tabs, seeds 9101 to 9103, with the modelled error of the reference (first bound up to 1 s ahead, then up to 0.2 s). No run had a violation.

| scenario | stale time before | after | requests per update before | after |
| --- | --- | --- | --- | --- |
| `peak` | 0.034, 0.030, 0.040% | 0.003, 0.002, 0.004% | 1.121, 1.118, 1.118 | 1.121, 1.118, 1.118 |
| `plain-rpc` | 1.02, 1.22, 0.98% | 0.22, 0.18, 0.11% | 1.203, 1.201, 1.200 | 1.211, 1.210, 1.209 |
| `mainnet` | 5.70, 5.63, 5.72% | 4.90, 4.40, 4.43% | 1.242, 1.251, 1.244 | 1.231, 1.238, 1.233 |

"Before" is 6a2397b, and "after" has the other changes of this release up to 1644041. The p99 latency of `mainnet` was 3.2 to 3.4 s before, and 3.3 to 4.1 s after: in one run a few feeds backed off
for 76 s after an empty slot. Ten seeds at 300 tabs had 3.2 to 3.7 s before and 3.2 to 3.4 s after. `mainnet` stays stale in empty slots, since a stalled node gives the same answers.
An oracle with a declared delay of 1, 2 or 10 s is over 99% live on 8 tabs. 20,000 random sequences with lag, stalls, caches and wrong wall clocks have no lease that is too long.

## What remains undecidable

| two executions | assumption |
| --- | --- |
| The provider's clock was 10 s fast and is corrected; or it stays fast and a replica begins to lag by 10 s. The mark is now late in the second, where the feed used to stay stale in both | the provider's clock is UTC |
| A source without usable times rests; or a replica that lags, has stalled, or has just reached the stored versions returns the same bytes | no response lags by more than the declared `maxLagMs` |
| A signed source without any signed time rests; or the only neighbor repeats its record with new notices | the same, for relays |

## Failed attempts and wrong guesses

- **The fetcher's estimate as a cap.** Watchers first took the minimum with the fetcher's own conversion. One peer with a reference 30 s ahead then made the others stale in every round that it fetched. The notice now separates that part (`Basis.Slack`).
- **Only leases used the reference.** The order of records still asked the wall clock whether a stored time was in the future, so a slow device dropped its floor.
- **The lower bound of a `Date` that is ahead** gave marks up to 1.8 s late behind slow responses. Its upper bound is used.
- **A prompt retry for every expired new version** changed sources without times too, and their restarts were then followed later (4 of 10 seed sets against 1). It applies to timed records only.
- **A reading that was an hour ahead kept timing requests** for 20 s after its correction, and the feed then backed off for 90 s. A reading that agrees with the reference now discards it.
- **No wait after any `Age: 0`** cost 0.126 requests per update behind a real cache, in place of 0.11. The wait returns once an `Age` above zero has been seen.
- **Every change of timing, even one more byte in a notice, moved tests with one seed into older faults,** none of them in the lease. Five were fixed: a batched request that a shutdown left uncounted, an overloaded watcher that waited for a due time from a split,
  a root that ignored probes answered by an unlinked neighbor, a dispute lost when a record was adopted, and one that needed a third request although it had advanced for 10 s. Two tests asked for a count of a request whose only record was erased or cut off,
  and one compared two single runs with random delays. These pass with their seeds, but failed with others, are not fixed:

| test | other seeds that fail |
| --- | --- |
| `TestFetchersThatCrashInARowBuyAStoppedVersionAtMostEightTimes` | 4 of 10, before and after |
| `TestFeedWithoutTimesStaysLiveAfterANewEpoch` | 1 of 10 before |
| `TestFeedContinuesWhenItsWatchersRestartAfterAHang`, `TestRequestsAreFiveSecondsApartOnceAFailureIsTheFeeds`, `TestBatchedFeedsWithTheDefaultTimingHaveNoLongGap` | each once, with an intermediate version; not traced |
