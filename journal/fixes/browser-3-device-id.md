# browser-3: three tabs of one browser reported `saved`

**Found by** the browser tester (a model).

**How it showed.** After `localStorage.clear()`, or with localStorage full, versions with one copy were reported saved.

**Cause.** The device id was in localStorage, apart from the held versions, so each tab drew its own.

**Fix.** The id is a row of the database that has the held versions, added by the first tab. A tab writes only to a database that has its
id, so it stops being a holder if the database is deleted and another tab stores a new one.

**Test.** The last two tests of `js/test/held-store.test.ts`, and `js/test/sibling-watch.test.ts`.

**Cost.** The Worker opens the database before its peer starts, while it instantiates the module, and waits for at most 2 s.
