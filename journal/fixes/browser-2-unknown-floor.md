# browser-2, K5 in a tab: a slow or failed storage operation lowered the version floor

**Found by** the browser tester (a model); the full quota is from the project's earlier records.

**How it showed.** After a task of 2.5 s on the main thread, (1, 103) was followed by (0, 105) across a reload. Under a small storage quota
a tab showed 48 after 71.

**Cause.** A read that took 2 s, counting the time in which the page could not run its callback, was taken for an empty database and never
repeated. A value whose write had failed was shown with no record of it.

**Fix.** `FeedStorage` waits for a slow read and repeats a failed one. Each shown position is also written to localStorage, which has its
own quota, so a tab whose database is full or failing still knows its floor and can show values. Only with neither copy, and a database that
has not opened or has failed for 30 s, does a feed start without a floor. A timeout now ends with a timer of its own, so a result that is
ready after a long task comes first.

**Test.** `js/test/version-floor.test.ts`.

**Cost.** One localStorage read and write per update on the main thread, a `storage` event in the origin's other tabs, and up to 200,000
characters of that quota. The first page load with a broken database and no floor is `loading` for 30 s in place of 2 s.

**Rejected options and wrong guesses.** Waiting without limit keeps the floor, but a browser with a damaged profile would never show a
value. Showing values in a higher epoch keeps the pair ordered, but shows older content. Writing the second copy only after a failed write
does not cover a failed read. With both stores unusable, a first visit and a later one are the same execution to the page, so there is no
floor to keep.
