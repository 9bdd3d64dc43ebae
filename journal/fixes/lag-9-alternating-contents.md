# lag-9: contents that alternate under one version made a sampled feed back off

**Found by** the lag tester (a model), on real processes. The fix of history-3 caused it.

**Cause.** Without publish times, each return of a replaced content was held back for 5 s, and its confirmations used up the feed's requests.

**Fix.** A content that has itself returned holds nothing back, so that two contents cause at most one wait. Test: a shared case.
