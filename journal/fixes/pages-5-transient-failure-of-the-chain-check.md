# pages-5: one 429, 500 or 503 turned the check of the chain off

**Found by** the pages tester (a model). A regression from the fix of hooks-6.

**Symptom.** After one failed `eth_chainId` with a message such as "no healthy upstream found for method eth_chainId", another chain's blocks were live, with no second check.

**Cause.** Words in the message meant a missing method, whatever the status and the code.

**Fix.** A message counts only if it has a negation, and neither the status nor the code is that of a throttle, a timeout or an internal error. Since hooks-9 the node must also have refused `eth_call`.

**Test.** `pages-5` in `chainChecks` of `testdata/parsing-cases.json`, in Go and TypeScript.

**Cost.** A proxy that denies both methods with a status of 500 or more, and with no standard code, gets no request for a block.
