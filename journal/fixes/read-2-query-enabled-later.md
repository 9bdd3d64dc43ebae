# read-2, read-4: two cases that the rule for private queries had missed

**Found by** the tester of the clients' fixes (a model). read-4 was a regression of the fix of app-1.

**How it showed.** If a private query was first mounted disabled, the next user's first render still had the previous user's data (read-2).
With `initialData` its `data` was undefined, and the component rendered until React threw (read-4).

**Cause.** The guard of the first render was installed only for an observer that was enabled when it subscribed. And the binding emptied
a private query without a value, into which TanStack Query put `initialData` again with each render.

**Fix.** Any observer of such a feed installs the guard. `initialData` is what a private query has in place of no data, as an `error`.

**Test.** `js/test/query-private.test.ts`: "enabled after its mount", and "initialData is the data of a private query".

**Cost.** None.
