# Feeds that stop, and versions that are fetched a ninth time

## Problem

The audit's stalls differed from run to run, and a run takes 10 minutes. `unreliable_network_test.go` has the same provider, rolling restart and splits in virtual time, at about 2 s per run.
Its first 12 seeds had two feeds that stopped for good, and every ledger could be printed at each request.

## Causes

| symptom | cause | invariant |
| --- | --- | --- |
| watchers stale for good after a split, while the group fetches every version | Their side had counted one more epoch. They ignored each update, and nothing told the root. | No child stays ahead of its parent. |
| a restarted peer shows an older version for 5 ms | A former relay sent its last record before its own subscription was answered. | A first value's next request was not due before the peer started. |
| saved with under three state directories | Not reproduced. A native peer had no device id, so a restarted one counted beside its predecessor, and it acknowledged restored versions before it reported them. | Both are fixed. |
| the large side stops until the split ends | Under a share of 0.69 one update does not pay for a request, so a ledger in debt allowed none. | One request per 1 / share updates is allowed at any balance. |
| 9 or 10 requests for a version after a provider's stall | An unanswered request stopped counting once its version was replaced, but it can return any later one. | Requests that are known to be open are spaced out, and count toward the version that ends the stall. |
| no request or no lease after that stall | A hit was dated by its request, up to 15 s before the publication, and one response set the round trip. The earliest hit is never forgotten. | A stalled response is dated by its receipt if it has a new version, and is no sample of the round trip. |
| a batched version counts 9 to 12 requests after one | A holder without tables lists every announced request as unanswered, and a merge gave them to the current version. | Requests from before its publication do not count. |
| a batched feed stops at a share of 0.92 | Its version was found just as it became overdue, which counted as a pause. | A pause needs a whole interval, or 5 s. |
| 9 requests for a paused, unbatched version | A side with no member and no holder started its count at 1. | Every update carries the count. |
| 11 members of a group pay within 2 s | None could name a feed, so the root took them for dead and called for more. | An idle group keeps its members, and their steps start again. |

## Results (simulated)

44 tabs, on seeds 100 to 111, and to 119 for stalls. Three of the fixes came from these seeds, and "after" includes other changes to shares and ledgers. A delay is the longest time for which a running watcher on the largest side lacked a version.

| faults | feeds | delay over 25 s, before | after | stopped at the end, before | after | over 8 requests, before | after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| rolling restart and two splits, 11 kinds of source | 696 | 54 | 31 | 2 | 0 | 0 | 0 |
| the same, and half of the feeds pause for 2 minutes | 240 | 119 | 120 | 71 | 59 | 1 | 0 |
| one stall of 4 to 48 s, 8 kinds of source | 800 | 305 | 1 | 269 | 0 | 397 | 0 |

All 31 are batched, and 14 of them are of one seed's second split. Two earlier builds had 17 and 14, of which 1 and 2 had stopped at the end.

A peer with an old or empty disk went back to an older version 9 times before, and never after. `watchlists` at 3,000 tabs costs 0.052 requests per update in place of 0.051 (4 seeds).

## Not fixed

- **A paused, batched blind version was fetched 9 times** in the last audit (`unreliable` 205, real sockets): 7 times before a split, once by the small side 0.75 s after the cut, and once after the split.
  The large side probably never saw a share under 0.75, below which it counts the other sides' requests. We did not reproduce it.
- **`Get` can return an earlier epoch's content** of a version whose number has been used again: 10, 26 and 79 of about 6,000 calls in three audits.
- **A batched feed whose pause overlaps a split mostly stops for 10 minutes.** It now counts what the other sides can have requested in place of all 8, which helps only if it had few requests before.
  Reading the other side's table when the share returns, as unbatched feeds read its ledger, would replace that estimate with the count.
- **A few batched feeds still stop without a pause,** when lagging or held answers, unanswered requests and an inherited count add up to 8 for one version.
- **A blind feed can use its early polls while its share is still falling,** and then waits for the end of the split. The side of 64% had shares of 0.41 to 0.76.

## Wrong guesses

- **One request per 1 / (1.46 × share) updates in debt,** which is what they earn. The property tests failed: a surplus that leaves the window takes the rest.
- **Every parent without a record pulls one.** New roots of a growing mesh then did so about 2,000 times per run, and `watchlists` cost 0.054. We did not find out why that adds requests.
- **Adding the other sides' requests as soon as they could reach the limit.** One lagging answer then closed a healthy feed.
