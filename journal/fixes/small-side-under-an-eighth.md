# All small sides stopped when one estimate fell under an eighth

Found by `fetch.TestSomeSmallSideFollowsAFeedWhoseResultTheSplitCutsOff`, on the draws of a changed core. The rule is the same in 0.4.0.

**How it showed.** 60 tabs split into five sides. Three followed the feed for 20 s, and then none did for 30 s.

**Cause.** Anchors pay only while the sides on the tracker add up to over a half, which rules out a majority without the tracker. The five estimates added up to 0.72, and a side under an eighth advertises no share.
When a second side fell from 0.125 to 0.124, the sum was 0.49.

**Fix.** Once the sum has been reached, a component without a share that is at least half as large as the observer's counts as an eighth. It cannot start that state.

**Test.** `share.TestSideThatFallsUnderMinKeepsButDoesNotStartTheTimeOfSmallSides`. Of 30 seeds of the first test, two went from 0.08 and 0.46 of the time live to 0.62 and 1.00, and the others are unchanged.

**Cost.** A new mesh of that size on the tracker also counts. That matters only if the other sides meanwhile rejoin into a majority that cannot reach the tracker.

**Not tried.** A lower sum than a half, which would lose the margin for the estimates' errors.

**What remains.** Seed 2 is never live, also before the speed work. One of its sides estimates 0.255, so the sides are not all small, and that one does not follow the feed. This was not traced further.
