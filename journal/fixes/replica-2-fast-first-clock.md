# After one fast clock, Get preferred a withdrawn epoch

Id: replica-2. Found by the replica tester (a model), on real processes. The dating of records by their request caused it.

A feed's first fetcher was an hour ahead. After a restart the new round began above the stored versions, so nothing was renumbered, and its clock began an hour below the stored revisions. When the provider then repeated version numbers, the old contents seemed to be the later ones.

The root now also renumbers a fresh record whose clock reads over 1 s below the highest stored revision, and the fetchers continue from it. Publish times decide before revisions too; see `replica-1-lagging-fork.md`.

Test: `TestNewRoundContinuesTheClockOfTheStoredRecords`, with and without times. Cost: one rebuilt round in that case.
