# Late hits of other feeds lifted the limit that `Date` puts on a lease

**Found by** the sweep of `TestBatchedFeedsReachTheLargestSideOfASplitInTime`, after other changes had moved its timing. It is a case of K2.

**Symptom.** A batched feed with hints had a lease that was 657 ms too long, after two lagging answers.

**Cause.** `Date` does not limit a lease once the phase is located over a second after it, because the provider then serves every version late. The hits of other feeds locate a phase too, and these had all been requested late.

**Fix.** That exception now also needs three of the feed's own misses after the time that `Date` gives. A polling tab locates a phase only by its own misses, and is unchanged.

**Test.** That sweep, which otherwise fails for the lease and not for K21.

**Cost.** On a provider that does serve late, a lease is up to 2 s shorter until the feed has three such misses.
