# A batched feed's first request and the ledger invariant

**Found by** CI at 9de5f0a, in `TestScenariosHoldThePromises/watchlists/tabs=30`.

**Symptom.** `CheckInvariants` reported a group's request 8.3 s before its ledger allowed one.

**Cause.** The request named a feed that had enrolled 0.3 s earlier, so it was allowed (`ledger-11-first-request-in-debt.md`). The invariant had never had that exception.
It runs once per simulated second and sees only open requests, so earlier runs passed by chance.

**A real bypass beside it.** The ledger yielded if the table listed a new feed, and the request's feeds were selected afterwards.
If the member then refused that feed's parameter, the request still went out for the other feeds. In the test it was 56 s early.
By the code, the same held for a feed that got a restored count in the selection, or had no request to spare.

**Fix.** In debt, `Table.Select` returns nothing unless the request names a feed for the first time. The invariant omits the ledger only for such a request, at a share of at least three quarters. It still checks the ranking.

**Tests.** `TestFirstRequestOfAFeedInAnIndebtedGroupKeepsTheInvariants` fails with the old invariant. `TestRefusedFeedsLetNoRequestPassTheLedgerOfAnIndebtedGroup` fails with either invariant and the old selection.

**Wrong guess.** The ledger had not changed between the decision and the request.

**Not changed.** The scenario's group was healthy, but this member's ledger had 8 minutes of spending without income.
The probable cause is `window.merge`, which takes another peer's spending and keeps its own income. That error can only delay the member's requests.

The reviewer (a model) showed that the new invariant missed a fault in `IsFirstRequestDue`, which it shared with the product. It now has its own condition, `HasNoRequest`.
