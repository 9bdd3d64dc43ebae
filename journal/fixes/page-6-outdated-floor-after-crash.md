# page-6: after a browser crash, an outdated floor in localStorage replaced a slow read

**Found by** the page tester (a model), as a regression of this round.

**How it showed.** The tester's script kills Chromium, which writes localStorage lazily, and keeps the next page busy for 2.5 s while a
replica lags.

**Cause.** The fix of browser-2 used the second copy of the floor after 2 s, also when IndexedDB was only slow.

**Fix.** That copy replaces the database only after four failed reads, or after 30 s in which it has not opened.

**Test.** "an outdated floor in localStorage does not replace a database that opens slowly" in `js/test/version-floor.test.ts`.

**Cost.** A feed is `loading` for as long as a slow read takes.
