# ledger-4, browser-14, history-7: a restart reset the count

**Found by** the ledger, browser and history testers (models). A lone peer or tab that restarted fetched one version up to 44 times, and 12 peers that restarted together 11 to 13 times.

**Cause.** The ledger existed only in memory.

**Fix** (`stored_ledger.go`). A fetcher writes the ledger at the start and the end of its request. A watcher writes the count of a version that is overdue or has had four requests, because it may be the first to fetch after all have restarted.
A later run obeys the entry until the feed has a round with a record. If its first answer has the stored version, that is no update.

A batched feed's count is stored by its watchers alone (`stored_item_count.go`), also for the first versions of a run. A group that had no watcher of the feed among its members made its first requests before any count arrived, and real peers reached 9.
So the count and its version's key now travel up the tree in the subscription, and to the group in the root's enrollment (`batch/restored_count.go`). They count toward the 8 until the first answer, and after it if that has the same version.
A watcher that subscribes after that answer sends the group the sum once an update has a count that is too low to include the earlier requests.

The entry's checksum included the protocol version, so each new protocol would have deleted it. It now has a format version of its own.

The entry goes to the storage of held versions, which the core drives on both platforms, so no driver and no format changed. An earlier release deletes it as damaged.
The alternative, the store of displayed values, is written by the page and by the native node, and would have needed the logic twice.
The entry stays apart from the election's ledger until this peer's own answer: merged earlier, the requests of an old version could have counted toward a new one and stopped it.
Lease evidence is not stored, because only the wall clock spans two runs.

**Tests.** `TestLonePeerKeepsTheCountOfAStoppedFeedAcrossRestarts`, `TestLonePeerThatRestartsKeepsTheAverageOfAHealthyFeed`, `TestCountOfAStoppedFeedOutlivesARestartOfAllPeers`, `TestGroupMakesNoRequestBeforeItHasTheCountsOfItsWatchers`.

**Cost.** Up to two writes of about 150 bytes per own request. A lone tab that has reloaded several times stays stale until its next request is due.
A stopped batched feed's restored requests all expire with the last of them, so it can take up to 10 minutes to show a new version.

**A restart does not end the backoff of a pause.** Real peers took 60 to 90 s to go live after a pause and a restart, and 4 to 6 s at 002b095. We suspected that the stored ledger waits too long.
In the test network, with three contracts and pauses of 20 to 80 s, restarted peers resume within 6 s of peers that keep running: 57 to 223 s after a pause of 80 s in both cases. That is [K25](K25-resumed-feed.md), and 002b095 was prompt only because it had lost the count.
`TestRestartOfAllPeersDoesNotDelayTheEndOfAPause` keeps that comparison.

**Failed attempts.** After a restart of all, four unranked members waited for the same time and went together; they now declare the request first.
Each run began the search for the phase again, at 4 requests per update; with an excess, a run now waits for the next version.
The count of a pause that had ended would have delayed a later run, so a new version deletes it.
Resetting the number of samples, to allow a new feed's confirmations, made a pause the mean interval.

**Limits.** A peer without storage, or one that is killed before its write completes, cannot count. If all peers restart before a version is overdue, up to three of its requests can be unknown to the next fetcher.
Sending the count only once lost it in a mesh that was still forming.
