# again-2: stable queries became errors after a quick unmount

**Found by** the tester of the follow-up fixes (a model). It was a regression of read-9.

**Cause.** Six rows that differed in a header ended their subscriptions together, which counted as six restarts in a row. Only the last key could reset the count.

**Fix.** A subscription counts only if it began after the previous one's result, and the return of any counted key resets the count.

**Test.** "stable queries that differ in a header load again" in `js/test/query-private.test.ts`.
