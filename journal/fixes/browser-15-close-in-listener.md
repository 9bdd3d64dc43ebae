# browser-15: `close()` in a listener left other feeds polling

**Found by** the browser tester (a model).

**How it showed.** A private feed sent 8 requests in the 8 s after `close`.

**Cause.** The loop that applies modes went on through its copy of the subscriptions, and `setMode` started a poller on a closed controller.

**Fix.** A closed controller ignores `setMode`.

**Test.** "close in a listener ends the requests of every feed" in `js/test/rollout.test.ts`.

**Cost.** None.
