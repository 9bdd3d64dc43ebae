# A slow response took every watcher back to older content

Ids: history-2, field-5, browser-16. Found by the history, field and browser testers (models), on real processes and in Chromium.

In a source without versions, one response that took seconds replaced later content under a higher version, mostly live. Batches did the same, also with `hasReorgs`.
The version was the wall clock at the response's arrival, the response was judged only against the fetcher's own round, and `raiseAboveDisplayed` then lifted it above the tree's record.

A record is now dated by its request, and is ignored if it may precede the tree's record; see `../record-order.md`. A polling tab dates its samples alike, and drops one that was in flight when the mesh delivered other content.

Tests: `TestLateResponseNeverReplacesLaterContent` (clocks up to 30 s off, the fetcher online and offline, with and without batches) and `js/test/record-order.test.ts`.
Cost: of two overlapping requests with different content one is not shown, so the next sample brings it.
