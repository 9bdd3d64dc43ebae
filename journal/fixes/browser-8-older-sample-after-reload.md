# browser-8: after a reload, an older sample of the mesh replaced a newer poll

**Found by** the browser tester (a model).

**How it showed.** For a source without versions, a page that loaded in `mesh` mode showed a sample 0.7 s older than its last poll, live and
under a higher version.

**Cause.** Any live record was preferred to a value without a lease, and a restored value has none. A freeze, which revokes leases, had the
same effect, and so had a fetcher whose clock is ahead.

**Fix.** The display keeps the latest time at which the provider may have returned the shown value: its last poll, or the time of the
restore. A record that the numbers do not order replaces it only if its lease shows that it was current after that time. Leases are on this
device's clock, so the fetcher's clock does not matter.

**Test.** "after a reload, a sample of the mesh that precedes the last poll is not shown" in `js/test/version-floor.test.ts`.

**Cost.** After such a reload the stored value stays, stale, for up to one sampling period.
