# history-14, history-15: a stopped version was fetched up to 15 times across restarts with kept disks

**Found by** the history tester (a model). The three watchers of stopped feeds restarted together: 5 times, 40 s apart, for long polls without heartbeats (history-14), and 16 times, 12 s apart, for other timings (history-15).

**Cause, without batches.** Each fetcher's disk had a part of the count, and the first fetcher of the next run replaced the others' parts. The [reports of restored ledgers](audit-1-counts-after-lost-disks.md) have fixed that: the original scripts then gave at most 6 and 7 requests.

**Cause, with batches.** 7 of 12 batched feeds still had 9 to 11 requests. Only watchers store such a count, and did so only once the version was overdue. A restart before that lost up to four requests.

**Fix.** A watcher stores a batched version's count from its second request on.

**Tests.** `TestCountOfAStoppedFeedOutlivesFrequentRestarts`, and `TestCountOfABatchedVersionThatIsNotOverdueOutlivesARestart`, which was expected to fail.

**Cost.** One small write on each watcher per request that finds no new version. That is rare for a timed feed, and happens for most versions of a blind one.
