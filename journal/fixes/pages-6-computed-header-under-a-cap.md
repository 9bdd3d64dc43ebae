# pages-6: under a low cap, a feed with a computed header was never polled

**Found by** the pages tester (a model). The fix of hooks-3 was incomplete.

**Symptom.** Three feeds under a cap of 2 a minute sent 0, 4 and 4 requests in 4 minutes.

**Cause.** New headers replace the poller every 10 s. The new one took over the due time, but joined the cap's queue at its end, and lost its claim to a fractional token.

**Fix.** The queue is ordered by the start of each wait, which the new poller takes over.

**Test.** `pages-6` in `js/test/credentials.test.ts`.
