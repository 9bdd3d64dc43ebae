# audit-1: a stopped version was fetched 28 times after restarts with empty or old disks (partly fixed)

**Found by** the tester of the last fixes (a model), with six real peers that were killed together six times.

**Cause.** A restored ledger limited only the peer that had restored it, and only until some round had a record. A member with an empty disk went first and started the count again. The others then took its ledger and overwrote their own.
Only watchers stored a count, so three disks held it.

**Fix** (`restored_report.go`). Holders store the ledger of an overdue version too. A peer that has restored one reports it to the root: with its registration, with its inventory, and after an update with that version.
The root passes it to the members and the other holders, and sends it ahead of its reply to a volunteer. Each stores it again. Requests are merged by id, and an estimated one stands for any request that only the other ledger has, so a repeated report adds nothing.
A peer that has a later record ignores a report.

**A second cause,** found by a sweep over the time of the restart. A watcher's estimate spaced the requests evenly, but after 10 minutes they come in bursts, so it expired too soon. A count that had fallen by three was not stored again either. That gave 9 or 10 requests with all disks kept.
The estimate now keeps the times of the updates that the watcher has seen.

**Result.** The same load and seed gave at most 8 and 11 requests for the two feeds. The last three of the 11 came from a peer with an empty disk that started 4 s before all others.

**Cost.** One write on each holder per request for an overdue version. A watcher without a stored value can show `loading` until a stopped feed's next request is due, as the others are stale until then.

**What no fix can close.** If no running peer has the count, they have the same inputs as the first watchers of a new feed, which must request it.

**Open.** A batched feed's count is stored only by its watchers. They [no longer wait](history-14-history-15-frequent-restarts.md) until the version is overdue.

**Tests.** `restored_report_test.go` and `TestRestoredRequestsAreCountedOnce`. Expected to fail: `TestCountOfAStoppedFeedOutlivesTheLossOfAllDisks`.
