# view-10: `mesh.close()` unmounted a React application

**Found by** the page tester (a model).

**How it showed.** After `close`, rows that declared their source during the render threw "the mesh is closed" in an effect, and the root was empty.

**Cause.** The last, stale state renders the row again, and its new `fetch` made the hook subscribe again.

**Fix.** `useFeed` and the queries take no subscription from a closed mesh, whose states no longer change. `Mesh.subscribe` still throws.

**Test.** `js/test/react.test.ts`: "keeps its last state after close". `js/test/query.test.ts`: "mounts after the mesh has closed".

**Cost.** None.
