# ledger-5, ledger-6, K23: a reload of the only watcher stopped batched feeds, or reset their counts

**Found by** the ledger tester (a model). K23 comes from the project's earlier records.

**Symptom.** After their only watcher reloaded, batched feeds stopped for 10 minutes (ledger-5), and a stopped version was fetched up to 23 times (ledger-6). An update took 21 to 131 s after such a reload (K23).

**Cause.** A group's replicas received every announcement of a request, but the table with the outcomes went only to the members and the root. When the watcher was both, the replicas' table was the only one left. It listed every request as unanswered under an old version. Those entries either used up the limit, or expired although they had returned the current version.

**Fix.** The table goes to every peer that counts the announcements. Sending it to the replicas only for a shortlist of under three passed the same tests, but leaves the cause whenever all members leave together, as the tabs of one browser do.

**Tests.** `TestBatchedFeedsContinueAfterTheirOnlyWatcherReloads`, `TestStoppedBatchedFeedsKeepTheirCountsWhileTheirOnlyWatcherReloads` and `TestUpdatesFollowSoonAfterTheOnlyWatcherReloads`.

**Cost.** Up to two more copies of the table per request. In `watchlists` at 10,000 tabs the mean upload rose from 66.9 to 67.6 kbps.

**Open.** The last test showed K23's symptom, and passes now. The original runs on several machines were not repeated, so another cause is possible. The order books are in [their own entry](K23-member-with-a-full-uplink.md). The members that stopped adopting results in `no-leader` seed 7 were not traced.
