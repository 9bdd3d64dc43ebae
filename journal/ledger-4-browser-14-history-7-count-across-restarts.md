# ledger-4, browser-14, history-7: a restart reset the count

**Found by** the ledger, browser and history testers (models). A lone peer or tab that restarted fetched one version up to 44 times, and 12 peers that restarted together 11 to 13 times.

**Cause.** The ledger existed only in memory.

**Fix** (`stored_ledger.go`). A fetcher writes the ledger at the start and the end of its request. A watcher writes the count of a version that is overdue or has had four requests, because it may be the first to fetch after all have restarted.
A later run obeys the entry until the feed has a round with a record. If its first answer has the stored version, that is no update.

A batched feed's count is stored by its watchers alone (`stored_item_count.go`), also for the first versions of a run. One that is a member postpones the feed's first request.
Each sends the group the sum once an update has a count that is too low to include the earlier requests.

The entry goes to the storage of held versions, which the core drives on both platforms, so no driver and no format changed. An earlier release deletes it as damaged.
The alternative, the store of displayed values, is written by the page and by the native node, and would have needed the logic twice.
The entry stays apart from the election's ledger until this peer's own answer: merged earlier, the requests of an old version could have counted toward a new one and stopped it.
Lease evidence is not stored, because only the wall clock spans two runs.

**Tests.** `TestLonePeerKeepsTheCountOfAStoppedFeedAcrossRestarts`, `TestLonePeerThatRestartsKeepsTheAverageOfAHealthyFeed`, `TestCountOfAStoppedFeedOutlivesARestartOfAllPeers`.

**Cost.** Up to two writes of about 150 bytes per own request. A lone tab that has reloaded several times stays stale until its next request is due.
A stopped batched feed uses the rest of its 8 soon after a restart of all peers, and can then take 10 minutes to show a new version.

**Failed attempts.** After a restart of all, four unranked members waited for the same time and went together; they now declare the request first.
Each run began the search for the phase again, at 4 requests per update; with an excess, a run now waits for the next version.
The count of a pause that had ended would have delayed a later run, so a new version deletes it.
Resetting the number of samples, to allow a new feed's confirmations, made a pause the mean interval.

**Limits.** A peer without storage, or one that is killed before its write completes, cannot count. If all peers restart before a version is overdue, up to three of its requests can be unknown to the next fetcher.
A group that has no watcher of a feed among its members makes its first requests before the count arrives: `TestGroupMakesNoRequestBeforeItHasTheCountsOfItsWatchers` is expected to fail. Sending the count only once lost it in a mesh that was still forming.
