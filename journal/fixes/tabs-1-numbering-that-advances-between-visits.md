# tabs-1: a browser never followed a restarted numbering whose versions appeared between its visits

**Found by** the tabs tester (a model). A regression from the fix of lag-11.

**Symptom.** A provider without publish times went from 500 to 1, and published one version between any two visits. The withdrawn 500 showed, stale, on every visit, in `direct` and `mesh` mode.
If two items of a batch restarted, all its items stayed stale.

**Cause.** A lower numbering is followed only once it advances, and only the page's memory had the version that it had refused.

**Fix.** `localStorage` keeps the lowest and the highest refused version, with the times of their first responses, until the feed next accepts a response (`js/src/refused-versions.ts`).
A version above the lowest replaces the shown one after 20 s, unless the rate between the two is that of a replica under 10 minutes behind. The rate leaves out the time since the highest, so a replica that has advanced and then sticks is still refused.

**Test.** `tabs-1` and the two tests after it in `js/test/withdrawn-content.test.ts`.

**Cost.** One more item in `localStorage` while a feed refuses versions. The first visit after the restart is still stale, with its batch, because it has the responses of a stuck replica.
Without `localStorage`, the numbering must advance during a visit.
