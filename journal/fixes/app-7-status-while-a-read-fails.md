# app-7: the read status was `live` while a read kept failing

**Found by** the application tester (a model).

**How it showed.** A panel's read failed with `StaleReadError` again and again, and its hook kept a balance that was 44 blocks old without the mark.

**Cause.** The status covered only calls that had been answered since they last joined the set.

**Fix.** A read that has failed, or has waited for 5 s, counts until a feed has its call in the block that it needed. That also covers a
read that waits for a seen block while its feed is live.

**Test.** `js/test/viem.test.ts`: "the status is not live while".

**Cost.** A new read whose feed takes over 5 s to load shows the mark.
