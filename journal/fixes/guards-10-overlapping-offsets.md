# guards-10: a provider's response of 2 MB made a peer allocate 2.4 GB

**Found by** the guards tester (a model).

**Symptom.** 256 ABI offsets that all named one result of 1 MB were each formatted before the size was checked.

**Cause.** The decoder allowed results to overlap.

**Fix.** An output whose results add up to more than its own size is malformed, in Go and in TypeScript.

**Test.** A case in `testdata/parsing-cases.json`.
