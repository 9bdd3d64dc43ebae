# K29, K30: growth of memory and of `state.db`, and two unverified parts (`state.db` is fixed)

**From** the project's earlier records.

**`state.db`** kept the whole last record of every feed that was ever shown, because deleting an entry would let that feed's version go backward.
A start now cuts a record that is over 90 days old down to its announcement, which is a valid encoding, so the format stays. The core takes such a record as a floor and never displays it.
The latest 1 MiB of those records keep their content, so a small directory opens whole at any age, and a wrong clock costs only stale values. The file does not shrink, but reuses the pages.
A private feed's owner tag no longer matches its cut record, so that floor works like another user's: a lower version starts an epoch. An earlier release ignores a cut record, and has no floor for that feed after a rollback.
Tests: `TestStateDatabaseDropsTheContentOfFeedsUnusedForAYear`, which now also checks the floors, and `TestRestoredRecordWithoutContentIsOnlyAFloor`.

**A tab's memory** grew from 40 to 60 MB in 30 minutes. A reading of every collection in `js/src` found two that grew with each feed that a page had ever shown, as a viem page's feeds change with its reads:
the last storage key of each feed, in the page and in the Worker, and the feeds that had met a lagging replica. Both now expire. `js/test/memory-growth.test.ts` counts what a page retains while feeds and versions come and go.
The benchmark's feeds are fixed, so this does not explain its growth. That follows the link count and Chromium's cache for IndexedDB, except for 0.2 MB a minute outside the JavaScript heaps and the module ([browser-driver.md](../browser-driver.md)). It was not measured again.

**K30** has no test either. Building the `Dockerfile` needs a Docker engine, and confirming the production Ed25519 key of Pyth Pro needs a payload that it signed. Neither was available.
