# A first fetcher with a slow clock took an unversioned feed's version backward

Id: replica-7. Found by the replica tester (a model), on real processes.

A new round numbered its content by a clock that was 30 s slow. Restarted watchers had higher versions, and took the live lower one in a new epoch before the root had renumbered the feed, or with no holder that could.

Such a watcher now signs the current content again, one above its restored version, and its parent pulls that record as any in which a child is ahead. The fetchers then continue from it.
A restored version that is in the future by the watcher's own clock is still abandoned, so that it does not spread. Waiting for the root was rejected: content that does not change would never pass the restored number.

Test: `TestSlowClockOfTheFirstFetcherStartsNoEpoch`. Cost: one rebuilt round in that case.
