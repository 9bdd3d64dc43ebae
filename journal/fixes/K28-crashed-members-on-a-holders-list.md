# K28: a feed stopped for good after a mass crash

**Found in** `many-splits.yaml` at 30 tabs, seeds 10 and 13 of 16 (simulated). One feed of a survivor stayed `expired` to the end, with the whole share.

**Cause.** Its only watcher was also one of its holders, and still listed five members that had crashed. A holder cleans its list when a volunteer that it does not list registers. But the root's reply had already
added the watcher to its own list, so that was skipped. It then ranked sixth, resigned as surplus, and repeated this at every call.

**Fix.** A holder that volunteers for an overdue feed first removes the failed members.

**Test.** `TestOnlyWatcherFetchesAlthoughItsListAsAHolderIsFullOfCrashedMembers`.
