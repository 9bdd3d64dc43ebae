# `Get` returned replaced content under overload

**Found by** the audit (`unreliable`, seed 521, on 4 cores). Part of K12. **Partly fixed.**

**How it showed.** The final sweep made about 600 calls a second and overloaded the clients. 192 calls returned the content of an earlier numbering although a later one had been saved. No call that returned within 7 s did.

| wrong results | cause | fix |
| --- | --- | --- |
| 161, after 7 to 10 s | An unconfirmed call takes 7 s without a later record to mean that there is none. A caller with 100 pending calls has tokens for one or two attempts of each, so one lost or queued answer is enough. | While 16 calls await retries, a call needs a root's receipt or five attempts, and fails after 30 s without either. |
| 30, after over 10 s | The wait for further answers was capped at the limit of 10 s, so the first answer after it won at once. | It waits 4 s, for one more attempt. |

Five attempts alone would make a burst of calls late whenever no root is caught up. The receipt keeps those at 7 s, and only busy callers ask for it, so other calls cost no message more.

**Tests.** `get_receipt_test.go`.

**Second fix.** Five lost attempts still counted as the lack of a replacement: an overloaded audit (`unreliable`, seed 631) had 22 wrong results, all after 16 to 19 s. A busy call now fails without a receipt, whatever its attempts.
A caller that was not busy returned its own content even after the root had confirmed another. It now waits for that content, for up to 27.5 s.
`TestBusyCallerFailsIfAllAnswersWithTheRootsContentAreLost` and `TestCallerDoesNotTakeItsLostAnswersForTheLackOfAReplacement` fail without it. That audit was not run again.
The cost is that more calls of an overloaded caller fail, and that a modified root can delay a call, or make a busy one fail.

**A receipt for every call was tried, and undone.** Waiting 27.5 s for it made calls late that had the right content, one of them in `outage` at 30 tabs. Waiting 9.5 s, with a retry every second, kept those on time.
But the changed packets then made `TestRandomSplits` seed 4 miss its 99% of updates on time (97.84%), and `outage` at 300 tabs fetch one version of a blind feed 9 times. Neither was traced.

**What remains.** `Get` can return replaced content if a receipt is from a false root, if a caller that is not busy gets no confirmation and no later content in 7 s, or if the caller has lost all but six neighbors.
It then has the same inputs as one whose other holders have crashed, and that one must answer within 10 s. So a fix could only move the 7 s toward 10 s.
A call also returns its content if the confirmed one does not arrive in 27.5 s, because its last holder may have crashed. `TestCallerDoesNotTakeAnswersLostForTheWholeCallForTheLackOfAReplacement` is expected to fail.

**Cost of the first fix.** An overloaded caller waits longer or fails where it returned an unconfirmed record, and its retries add to the load. In one run each of that audit on 4 shared cores, wrong results fell from 192 to 6, all after over 10 s.
Failed calls of the sweep rose from 212 of 15,386 to 2,535 of 16,810, and late or failed calls from 1,667 to 6,440. Other changes lie between the two runs.

The first version counted all pending calls, also the old ones of a partition, which take no token from a new one. Its receipts changed the packets of seed 1 of `TestRandomSplits`, where a long poll then was 230 s late after the splits.
That stall was not traced, and repeats at the commit "Document the receipt of a busy Get".

**A regression from the receipt.** CI showed that the three survivors of `many-splits` at 30 tabs were busy with calls for lost versions, and waited for the receipt of a crashed root: 1 to 12 calls were late or failed on each of 8 seeds, and none before.
A caller that has lost all but six neighbors sends its first attempts to all of them without tokens, so it no longer waits for a receipt. All 8 seeds pass again. Such a caller can still miss a replacement whose holder is overloaded.
