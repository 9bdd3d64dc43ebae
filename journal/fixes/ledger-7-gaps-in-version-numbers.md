# ledger-7: gaps in the version numbers earned requests

**Found by** the ledger tester (a model): numbers that rise by 2, by 1 or 3, or by blocks cost 1.8 to 2.3 requests per update.

**Cause.** Any step that fitted the elapsed time counted as that many updates.

**Fix** (`schedule/update_count.go`). The step is only an upper bound. An overtaken version also needs one of two kinds of evidence:

- The contract requires it. That ends when an overdue answer precedes a step that has a number for every slot, until 16 steps of 1 have followed.
- The publish times account for it. A version that lasts for 1/n of the gap between polls is seen once in n times, so each that is seen stands for n-1 others. This is an estimate and no proof, so three quarters of it count, and a gap in the numbers cannot raise it.

**Test.** `TestIrregularProvidersKeepTheAverageInEveryWindow/sparse_numbers`.

**Cost.** A blind feed with intervals of 2 to 12 s makes about 1.35 requests per update in place of 1.42, and 1.25 if it has no publish times (model).

**Failed attempts.** With the contract as the only evidence every blind feed made 1.25, and a lone one was live for 75% of the time in place of 83%.
Distrusting the numbers after any impossible step let one answer of a stuck node end the credit for good: the throttled feed never saw a step of 1 again.
Rounding the elapsed time to periods lost one in five updates of a throttled side of a split, so the publish times may add one.
