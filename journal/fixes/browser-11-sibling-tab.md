# browser-11: `get` failed although another tab of the holding browser ran

**Found by** the browser tester (a model).

**How it showed.** With the holding tab and both other holders stopped, `get` gave undefined until the remaining tab was reloaded.

**Cause.** A version goes to one tab of a device, and each tab read the shared rows only at its start.

**Fix.** A Worker that has written sends a heartbeat on a `BroadcastChannel`. When one is silent for 3 s, the other tabs read the rows
again.

**Test.** `js/test/sibling-watch.test.ts`.

**Cost.** One local message a second, and one read of the database in each tab when a holding tab stops.

**Rejected options and wrong guesses.** Web Locks would report the end at once, but need TLS and miss a hung Worker. Copying each write to
all tabs would multiply the memory.
