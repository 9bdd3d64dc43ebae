# oracle-5: `<Activity>` revealed an old value as live for one frame

**Found by** the oracle tester (a model).

**Symptom.** When React's `<Activity>` revealed memoized children after 12 s, the first frame had a price that was 13 s old, marked live. `useReadStatus` had the same fault.

**Cause.** React ends the subscriptions of hidden children. It reveals memoized ones without a render, and `useSyncExternalStore` subscribes and compares its snapshot in a passive effect, after the paint.

**Fix.** Both hooks also compare the snapshot in a layout effect, which runs on each reveal, and render again before the paint if it has changed.

**Tests.** The three with "Activity reveals" in `js/test/react.test.ts`.

**Cost.** One more read of the state for each change of it.
