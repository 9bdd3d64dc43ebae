# pages-8, pages-11: a repeated response was taken for a new one

**Found by** the pages tester (a model), in browsers. pages-11 is a regression from the fix of hooks-2.

**Symptoms.** pages-8: in `direct` mode, each remount made an overdue version live again, in 124 of 196 readings.
pages-11: after a reload, a private feed refused a stuck replica for 20 s, and then showed it live for 5 s in a new epoch, although its `asOf` had not moved.

**Cause.** A poll's evidence starts at its first accepted response. It lacked the earlier receipts of that response: the stored one, and those that were refused.

**Fix.** A response that repeats a stored or refused one, with the same times, is dated by the first receipt (`first-receipt.ts`). Its lease starts no later than the longest interval after that, or what its `asOf` justified then.

**Tests.** `pages-8` and `pages-11` in `js/test/stuck-replica.test.ts`.

**Cost.** Content without versions or times that has returned to the stored one is stale until it changes, if the contract has a longest interval.

**Limits.** A private feed stores no content, so one with neither versions nor `asOf` cannot recognize its stored response. Its row is also written again at each subscription, which renews the date.
Without `asOf` or a longest interval, a stuck replica's earlier publication is the same response as another user's quiet data.
