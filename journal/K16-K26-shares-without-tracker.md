# K16, K26, T6: shares when a side has no tracker

**Found in** the project's earlier records. **Open.**

K16: a side that alone loses the tracker keeps its share while the other claims the whole, which costs 2.2 per update. K26: when most tabs leave during a tracker outage, the rest stop until it ends.

## Why both cannot be closed

A group that has lost its other neighbors and the tracker has the same inputs in two cases: the others have left and the tracker is down, or they run behind a partition and still reach it.
K26 asks the group to pay in the first case. In the second the others see only a loss, as if the group had crashed, and must claim its share, or every departure would lower the share for good. K16 then asks the group not to pay.
Any rule that closes one leaves the other open.

Either could be closed alone. A side without a tracker could give up its share before the other's claim ends, after 16 s. Every loss of a twelfth of the routers during an outage would then stop all feeds, where today it takes over three quarters.
That trade was not made.

## The sampling error

With the tracker, the shares of three sides of 30 tabs can add up to about 1.1, because each side estimates its size from a few links. Rounding each estimate down by its error would stop sides that are really large enough.
That was not tried. `TestNestedSplitsMultiplySharesAndMergingRestoresThem` still allows 1.1.

**Tests,** all expected to fail: `TestSideWithoutTheTrackerAndSideWithItShareOneBudget`, `TestSurvivorsOfMostTabsStayLiveWithoutATracker`, `TestSharesOfSmallSidesAddUpToAtMostOne`.
