# tab-4, tab-13, lead-1: a page's order depended on its storage

**Found by** the tab tester (a model). lead-1 was a suspicion from the code. The page tester (a model) reproduced it in Chromium, also with a full quota (view-3), and unit tests show it in both modes.

**How it showed.** With site data blocked or cleared:

| id | what the page showed |
| --- | --- |
| tab-4 | (E+1, 2), and after a new subscription (E, 2) |
| lead-1 | version 500, and after a new subscription 495 from a lagging replica, in the same epoch |
| tab-13 | after a return from the back-forward cache, an epoch below that of the page in between |

**Cause.** A feed's position was only in its subscription and in storage. A returning page took a missing item of `localStorage` for proof that no other page had started.

**Fix.** The page keeps the last shown position of 10,000 feeds in memory (`PageFloors`), and a subscription starts from the later of that and the stored one. A feed whose position was evicted continues above every evicted epoch.
A returning page keeps its start epoch only if `localStorage` still has exactly that one. Otherwise it takes a new one from the clock, as a new page does.

For a private source whose user is in a cookie or in `fetch`, a position that was cleared from storage is treated like one with other credentials: a logout that clears site data must not hold the next user back for good.

**Test.** `js/test/page-floors.test.ts`.

**Cost.** About 250 bytes per feed that the page has shown. With blocked site data, every return from the back-forward cache is like a reload.
