# connectors-6: one Pyth feed outside the key's plan stopped every price of its batch

**Found by** the connectors tester (a model).

**Symptom.** Pyth answers `403 Not entitled` to the whole request. Another peer's entitled feed showed `error` for as long as anybody watched the other.

**Cause.** 403 was not among the statuses that halve a batch.

**Fix.** A 403 whose body mentions an entitlement halves it, in Go and in polling. Every 403 would have been simpler, but a revoked key would then multiply the requests.

**Tests.** Two cases in `testdata/parsing-cases.json`.
