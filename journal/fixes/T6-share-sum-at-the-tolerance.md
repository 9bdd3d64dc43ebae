# The shares of three sides could stay at 1.008

**Found by** `TestNestedSplitsMultiplySharesAndMergingRestoresThem`, after one more byte in a message changed its run.

**Cause.** Sides [divide by the sum](K16-K26-shares-without-tracker.md) only if it exceeds a tolerance, which was two units of the encoding, or 0.8%. The sum rested at that edge, and passed the limit of 1.01 for a moment.

**Fix.** The tolerance is one unit, which covers the rounding of two other shares (`share/total.go`). The test is unchanged.

**Cost.** With four or more sides, rounding alone can make them give up 2% of their shares.
