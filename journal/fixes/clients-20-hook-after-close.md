# clients-20: after `close()`, `useFeed` lost its value

**Found by** the clients tester (a model).

**How it showed.** The hook was `loading`, while a plain listener had a last, stale state.

**Cause.** `close` removed the subscriptions before React read `getState`.

**Fix.** A feed that had listeners keeps its last state.

**Test.** "after close the hook keeps its value, stale" in `js/test/react.test.ts`.

**Cost.** None.
