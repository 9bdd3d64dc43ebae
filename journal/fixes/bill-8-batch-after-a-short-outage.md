# bill-8: a batch was stale for 62 s after an outage of 4 s

**Found by** the bill tester (a model), for 3 of 36 batched sources under repeated episodes of HTTP 503, and for 1 of 6 at 19648b5. No script repeats it.

**Cause.** Failed requests put a member's own ledger in debt, for up to a minute if its last success was that long ago. It stayed listed as available, so the root called for no volunteer.
The other watchers had resigned for 60 s after their own failures, and one that did volunteer resigned again at once, because the list had another member.

**Fix.** A member that only its own ledger holds back defers (`own_ledger_debt.go`), and a watcher that answers a group's call ends its wait.

**Test.** `TestMemberWhoseOwnLedgerRefusesLeavesItsGroupToOthers` sets up that state: the delay fell from up to 57 s to under 15 s. In 216 simulated runs with repeated outages a member's own ledger refused for up to 27 s, but no run stalled for a minute. So this matches the tester's logs, and is not a repeat of the run.

**Failed attempt.** The deferral alone made all 12 cases take 57 s: the deferred member was never dropped, so every volunteer resigned beside it.
