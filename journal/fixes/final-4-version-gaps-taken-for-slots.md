# final-4: a gap in the version numbers gave a version the lease of the next slot

**Found by** the tester of the last fixes (a model), whose load checker saw the lease. 19648b5 had it too.

**Symptom.** A feed with a period of 5 s, no times and versions that grow by 2 was live up to 8.3 s after the next publication, in 1 of 200 periods, when its provider had short outages.

**Cause.** A version step that equaled the number of elapsed slots proved the slot. That number is rounded up by an eighth of the period, so a retry just before the second slot took one publication for two.

**Fix.** The proof needs the whole of those periods since the earliest hit, and the declared jitter, which the first fix had left out and the reviewer (a model) found. A polling tab never used the version step.

**Test.** `TestGapsInVersionNumbersMakeNoMarkLateAfterShortOutages`.
