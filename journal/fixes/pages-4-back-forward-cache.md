# pages-4: after Back, a cached page showed lower versions than the tab had just shown, live

**Found by** the pages tester (a model).

**Symptom.** Page B showed version 1044. After Back, page A followed a lagging replica from 1031, in both modes.

**Cause.** A feed read its stored entry only when it was created. A page from the back-forward cache, or a frozen one, kept the floor that it had when it was suspended.

**Fix.** On a resume the feed compares its last entry with the floor in localStorage. If that is later or unknown, it reads the stored entry again before it judges a response or subscribes in the engine.

**Test.** `js/test/resumed-page.test.ts`.

**What remains.** The page returns with its own last value, marked stale, until that read has ended. The browser shows those pixels before any script runs.

**tabs-7** (the tabs tester, a model), a regression from this fix. After a freeze, a private feed took the floor that another tab had stored for another account, and lost its value.
A private feed now reads the floor again only after `pagehide`, which is like a reload. Test: `tabs-7` in the same file.
