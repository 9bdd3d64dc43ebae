# operations-7: each edit of the remote file restarted the rollback

**Found by** the operations tester (a model).

**How it showed.** With the cap edited at each read, 5 of 30 tabs stayed in `mesh` mode beyond the window.

**Cause.** Any change of the text drew a new time.

**Fix.** A time is drawn when a rollback begins, and again only if it lies beyond a new window.

**Test.** "further edits of the file do not postpone a rollback" in `js/test/rollout.test.ts`.

**Cost.** A source that a later edit adds to a running rollback leaves at that rollback's time.
