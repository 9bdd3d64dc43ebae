# pages-8, pages-11: a repeated response was taken for a new one

**Found by** the pages tester (a model), in browsers. pages-11 is a regression from the fix of hooks-2.

**Symptoms.** pages-8: in `direct` mode, each remount made an overdue version live again, in 124 of 196 readings.
pages-11: after a reload, a private feed refused a stuck replica for 20 s, and then showed it live for 5 s in a new epoch, although its `asOf` had not moved.

**Cause.** A poll's evidence starts at its first accepted response. It lacked the earlier receipts of that response: the stored one, and those that were refused.

**Fix.** A response that repeats a stored or refused one, with the same times, is dated by the first receipt (`first-receipt.ts`). Its lease starts no later than the longest interval after that, or what its `asOf` justified then.

**Tests.** `pages-8` and `pages-11` in `js/test/stuck-replica.test.ts`.

**Cost.** Content without versions or times that has returned to the stored one is stale until it changes, if the contract has a longest interval.

**Private feeds.** Their row was written again at each subscription, which renewed its date, so the second reload showed the version live. A repeated response now keeps the date.
One with neither versions nor `asOf` could not recognize its last response, because it stores no content. The mesh now keeps a hash of that content in memory, which covers a remount.
Tests: "pages-8: overdue content of a private feed" in the same file. Cost: another user's equal content is as stale as the previous user's.

**Why no fix exists for a reload.** Take a private feed with neither versions nor times that showed content A, and returns B after a reload an interval later. Take another that showed B, and still returns it.
Their rows and responses are equal, and only the second is overdue. A stored hash would separate them, but it reveals a balance or any other content that can be guessed, and the manual promises that none is stored.
Calling both stale would keep every returning visitor's feed stale until its next change. The test of this case is expected to fail.

Without `asOf` or a longest interval, a stuck replica's earlier publication is the same response as another user's quiet data.
