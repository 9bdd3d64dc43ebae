# hooks-7: a cap that was disabled by renaming capped every tab at 1 request a minute

**Found by** the hooks tester (a model). A regression from the check for misspelled fields.

**Cause.** The check removed all but letters, so `_maxRequestsPerMinute` was a misspelling, and an invalid cap has the fallback 1.

**Fix.** A name that begins with a symbol is no misspelling.

**Test.** `hooks-7` in `js/test/remote-config.test.ts`.
