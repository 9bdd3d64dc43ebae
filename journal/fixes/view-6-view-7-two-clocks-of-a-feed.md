# view-6, view-7: a page compared the feed's clock with its own

**Found by** the page tester (a model).

**How it showed.** A source had no versions, and the feed's first fetcher had a clock that was an hour fast.

| id | change of mode | result |
| --- | --- | --- |
| view-7 | to `mesh` | content 3.5 s older than the last poll was shown as live |
| view-6 | to `direct` | with a cache lifetime and `maxIntervalMs`, every poll was refused for an hour, also after a reload |

**Cause.** The version of such a record is a time on the feed's clock, which starts at its first fetcher's. The page took a version over a minute above a polled one for later, and a poll from before that version for a cache's copy.

**Fix.** Only times of one clock are compared. A record follows a poll by the provider's times or by its lease. A poll is compared with the time at which this browser stored the record, or first polled after it.

**Tests.** "after a reload, a sample of the mesh that precedes the last poll is not shown" in `js/test/version-floor.test.ts`, and "a poll replaces a sample of the mesh" in `js/test/cdn-copy.test.ts`.

**Cost.** After a poll, a record of such a source that has neither a lease nor a time of the provider is not shown, where it was shown as stale.
