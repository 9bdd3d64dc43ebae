# `Get` returned replaced content under overload

**Found by** the audit (`unreliable`, seed 521, on 4 cores). Part of K12. **Partly fixed.**

**How it showed.** The final sweep made about 600 calls a second and overloaded the clients. 192 calls returned the content of an earlier numbering although a later one had been saved. No call that returned within 7 s did.

| wrong results | cause | fix |
| --- | --- | --- |
| 161, after 7 to 10 s | An unconfirmed call takes 7 s without a later record to mean that there is none. A caller with 100 pending calls has tokens for one or two attempts of each, so one lost or queued answer is enough. | While 16 calls await retries, a call needs a root's receipt or five attempts, and fails after 30 s without either. |
| 30, after over 10 s | The wait for further answers was capped at the limit of 10 s, so the first answer after it won at once. | It waits 4 s, for one more attempt. |

Five attempts alone would make a burst of calls late whenever no root is caught up. The receipt keeps those at 7 s, and only busy callers ask for it, so other calls cost no message more.

**Tests.** `get_receipt_test.go`.

**What remains.** A caller that gets no answer from the later content's holders in five attempts has the same inputs as one whose other holders have crashed, and that one must answer within 10 s.
`TestCallerDoesNotTakeItsLostAnswersForTheLackOfAReplacement` is expected to fail. Requiring a receipt for every call would narrow that to a route that ends at a false root, and make a sole survivor late whose routes are broken. We did not try it.

**Cost.** An overloaded caller waits longer or fails where it returned an unconfirmed record, and its retries add to the load. In one run each of that audit on 4 shared cores, wrong results fell from 192 to 6, all after over 10 s.
Failed calls of the sweep rose from 212 of 15,386 to 2,535 of 16,810, and late or failed calls from 1,667 to 6,440. Other changes lie between the two runs.

The first version counted all pending calls, also the old ones of a partition, which take no token from a new one. Its receipts changed the packets of seed 1 of `TestRandomSplits`, where a long poll then was 230 s late after the splits.
That stall was not traced, and repeats at the commit "Document the receipt of a busy Get".

**A regression from the receipt.** CI showed that the three survivors of `many-splits` at 30 tabs were busy with calls for lost versions, and waited for the receipt of a crashed root: 1 to 12 calls were late or failed on each of 8 seeds, and none before.
A caller that has lost all but six neighbors sends its first attempts to all of them without tokens, so it no longer waits for a receipt. All 8 seeds pass again. Such a caller can still miss a replacement whose holder is overloaded.
