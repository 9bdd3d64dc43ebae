# K29, K30: growth of memory and of `state.db`, and two unverified parts (open)

**From** the project's earlier records. No fix was attempted.

**`state.db`** keeps the whole last record of every feed that was ever shown. Deleting an entry would let that feed's version go backward, so a fix has to replace old records with their floors, which changes the format.
`TestStateDatabaseDropsTheContentOfFeedsUnusedForAYear` is expected to fail.

**A tab's memory** grew from 40 to 60 MB in 30 minutes. No leak is known, so there is no deterministic test.

**K30** has no test either. Building the `Dockerfile` needs a Docker engine, and confirming the production Ed25519 key of Pyth Pro needs a payload that it signed. Neither was available.
