# Content that returned got its old version number

Id: record-3. Found by the record tester (a model), on real processes.

In a feed without versions the content went A, B, A. A fetcher that had last shown the first A gave the second its number, below that of B, and watchers of B started an epoch.
It copied the number of its restored value whenever the hashes were equal. A restored value now lends its number only if that is the higher one.

Test: `TestReturningContentDoesNotReuseARestoredVersion`. Cost: unchanged content gets a new version when a feed's round starts again.
