# operator-8: `check` passed the trace of a run that `sim` and `cluster` failed

**Found by** the operator tester (a model).

**Symptom.** A run had 16 failed retrievals, and `check` of its trace counted 0.

**Cause.** A retrieval that was overdue when its tab or the run stopped was counted in memory, and never written.

**Fix.** The observer attaches such retrievals to the event that ends them, and the trace writer writes each as failed. A cluster on several hosts has no observer, so its trace now has the start of each retrieval, from which `check` finds them itself.

**Test.** `TestTraceHasTheVerdictOfOverdueProbes`.
