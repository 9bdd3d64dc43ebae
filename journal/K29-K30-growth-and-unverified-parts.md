# K29, K30: growth of memory and of `state.db`, and two unverified parts (`state.db` is fixed)

**From** the project's earlier records.

**`state.db`** kept the whole last record of every feed that was ever shown, because deleting an entry would let that feed's version go backward.
A start now cuts a record that is over 90 days old down to its announcement, which is a valid encoding, so the format stays. The core takes such a record as a floor and never displays it.
The latest 1 MiB of those records keep their content, so a small directory opens whole at any age, and a wrong clock costs only stale values. The file does not shrink, but reuses the pages.
A private feed's owner tag no longer matches its cut record, so that floor works like another user's: a lower version starts an epoch. An earlier release ignores a cut record, and has no floor for that feed after a rollback.
Tests: `TestStateDatabaseDropsTheContentOfFeedsUnusedForAYear`, which now also checks the floors, and `TestRestoredRecordWithoutContentIsOnlyAFloor`.

**A tab's memory** grew from 40 to 60 MB in 30 minutes. No leak is known, so there is no deterministic test.

**K30** has no test either. Building the `Dockerfile` needs a Docker engine, and confirming the production Ed25519 key of Pyth Pro needs a payload that it signed. Neither was available.
