# view-11: with a full `localStorage`, a new tab used an outdated remote configuration

**Found by** the page tester (a model).

**How it showed.** The browser had read a file that turned a source off. While the file was unavailable, a new tab polled that source 10 times in 10 s.

**Cause.** A write that exceeded the quota left the previous item, which the next tab took for the last file.

**Fix.** A failed write removes the item, also for the other settings. The configuration then goes to IndexedDB, which has its own quota, and a tab without the item and without the file reads it there. The next successful write invalidates that copy.

**Test.** "while localStorage is full, a new tab without the file still uses the last one that its browser read" in `js/test/rollout.test.ts`.

**Cost.** A browser's first tab waits for that read, at most 2 s, if the file is unavailable.
