# A `Get` failed although a holder had a path of links (open)

**Found by** `TestRandomSplits` seed 9, once the fix of [a stopped long poll](long-poll-with-answers-of-earlier-versions.md) had changed the packets. A call that began 4 s into a split in 12 sides, with the tracker down, failed after 30 s.

**Cause.** The caller's side had 24 tabs and one holder, three hops away. The holder had two working links, and soon one, both to tabs that delayed their packets by 3 s. No route led to it, so only a flood could find it.
The branches of a flood divide its 128 messages and do not know each other's recipients. The holder's neighbor got five copies of one flood, each with a budget of 0 or 1, and spent them on its first links, whose peers already had one.
The order of the links is fixed, so all four floods omitted the holder.

**Test.** `TestGetReachesAHolderWithOneLinkToADenseSide` is expected to fail.

**Attempt.** A recipient that had lost links, and had at most six neighbors for which it had no budget, asked those too, once per flood and for one hop. The test passed, and so did seed 9, whose answer arrived 13 s into the call.
It was left out with the long poll's fix, because with both `TestRandomSplits` seed 3 had 98.83% of its updates on time after the faults, where 99% are required. That failure is not traced.

The fix is 670c62d, which is reverted: with it one `Get` of `many-splits` at 30 tabs is late or fails. That call was [soak-3](soak-3-busy-caller-that-holds-the-version.md): a holder with 112 pending calls had no receipt, and a token for its third attempt only after 16 s.
On top of a first version of that bug's fix, the scenario had 25 late or failed calls on 5 of 30 seeds with 670c62d, and 7 on 6 seeds without it. No time was left to run the other acceptance tests with it, so it stays out.

**Second attempt.** Each copy started at a random link, so that the floods would differ. The test still failed on 8 of 30 seeds, where about a third did before, so it was not kept.
