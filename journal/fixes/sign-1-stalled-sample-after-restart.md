# sign-1: behind the proxy, a restart made a stalled sample live again

**Found by** the tester of the proxy's fixes (a model).

**How it showed.** A source had neither version nor time. Its only watcher restarted 25 s into a stall, and showed the same content as live for a further `maxIntervalMs`.

**Cause.** A stored record limited a lease only for the same version, and each proxied sample has another. Each sample is also stored again, so storage knows only when the last one came.

**Fix.** A stored sample is recognized by its content. And a fetcher's lease ends when the proxy has found the content overdue, as a page's already did: the proxy outlives the peer's restart.

**Test.** `TestStalledSampleHasNoNewLeaseAfterARestart`.

**Cost.** None.

**What remains.** If the proxy and every watcher restart within one stall, the content is live for up to `maxIntervalMs` after the last stored sample: the expected failure `restarted-sample`.
Storage would have to keep the time of the first equal sample beside that of the last, which the rules for floors need. That is a change of both stores, and was not tried.
