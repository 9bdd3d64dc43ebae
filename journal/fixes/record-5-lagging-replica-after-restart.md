# After a restart a lagging replica started an epoch

Id: record-5. Found by the record tester (a model), on real processes.

Without publish times, a lower version counts as lagging if the feed can have passed it in the last 10 minutes. That needs the feed's rate, which a restarted fetcher and a restored value lack, so any distance over 1 passed for a restarted numbering.

An epoch needs responses that advance, and those show a rate themselves. It is now used where there is no other, in Go and TypeScript.

Tests: `TestLaggingReplicaStartsNoEpochAfterARestart` and a shared case. Cost: a real rollback of under 10 minutes is waited out after a restart too.
