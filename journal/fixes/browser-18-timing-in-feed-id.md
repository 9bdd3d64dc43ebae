# browser-18, connectors-13: sources that differ in timing were one feed in a page

**Found by** the browser tester and the connectors tester (models).

**How it showed.** A source sampled every second was stale and 10 s old, because the same URL had been subscribed first with a period of 60
s.

**Cause.** `Feed.id` lacked `timing`, `provider`, `hasReorgs` and `maxVersionsPerSecond`, which the core's id has.

**Fix.** The id has them, with the core's defaults. The storage key stays the former id: such feeds have one numbering, so they share a
floor, and stored rows need no migration.

**Test.** Seven `sourcePairs` of `testdata/parsing-cases.json`, which Go runs too, and "sources that differ in timing are two feeds with one
floor" in `js/test/version-floor.test.ts`.

**Cost.** `Feed.id` is another string than before.

**Rejected options and wrong guesses.** A new storage key would lose the floor at each redeploy that changes the timing.
