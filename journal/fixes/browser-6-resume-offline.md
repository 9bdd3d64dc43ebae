# browser-6: a tab that resumed offline showed `error` long after the network was back

**Found by** the browser tester (a model).

**How it showed.** Tabs showed "cannot load the Worker", and were live up to 74 s after the `online` event.

**Cause.** A freeze ends the Worker. Its replacement could not load, which counted as a permanent error with a backoff of up to 90 s that
`online` did not end.

**Fix.** `online` starts a Worker at once. A load failure is the status `error` only if the browser is online and no Worker has run in this
page. After one has run, loading is retried every 2 to 6 s, because a network that returns behind a router fires no event.

**Test.** "a tab that resumes without a network is stale" in `js/test/request-limits.test.ts`.

**Cost.** After a deployment that removes `worker.js`, a resumed tab is stale with `worker_unresponsive`, and emits an `error` event at each
attempt.
