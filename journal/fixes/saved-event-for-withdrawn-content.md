# A root reported withdrawn content saved after it had relayed the replacement

**Found by** the tooling tester (a model), as a lead from a run with restarts. It has not been repeated on real processes.

**Cause.** The event names only the version number, so the root withholds it for content that has been replaced. It looked for the replacement only among the versions that it holds. A new root can have one as a watcher or relay, and get the withdrawn content from another holder.

**Fix.** `reportSaved` also looks at the record that the peer relays. Test: `TestRootThatHasRelayedAReplacementDoesNotReportTheWithdrawnContentSaved`, which sets that record directly.

**Limit.** A root that no replacement has reached has the same inputs as in a run without one, and reports the content that it has. The replacement gets an event of its own once it is saved.

**queue-2.** The tester of the load record (a model) read every disk at 52,944 `saved` events. The version was always on three devices, but in 12 a replica already had the replacement in place of the content that it had acknowledged.
A message is always older than its receipt, so no root can exclude that. `TestSavedContentIsStillOnEveryHolderThatAcknowledgedIt` is expected to fail.
