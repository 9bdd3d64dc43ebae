# sign-1: behind the proxy, a restart made a stalled sample live again

**Found by** the tester of the proxy's fixes (a model).

**How it showed.** A source had neither version nor time. Its only watcher restarted 25 s into a stall, and showed the same content as live for a further `maxIntervalMs`.

**Cause.** A stored record limited a lease only for the same version, and each proxied sample has another. Each sample is also stored again, so storage knows only when the last one came.

**Fix.** A stored sample is recognized by its content. And a fetcher's lease ends when the proxy has found the content overdue, as a page's already did: the proxy outlives the peer's restart.

**Test.** `TestStalledSampleHasNoNewLeaseAfterARestart`.

**Cost.** None.

**When the proxy restarts too** (`restarted-sample`). If the proxy and every watcher restarted within one stall, the content was live for up to `maxIntervalMs` after the last stored sample.
A page now stores a repeated sample with the time of the first, as it already did for a repeated poll. A native peer keeps the announcement of the first sample under a second key, whose age it takes for the floor's.
That needs no new format, and costs one small write for each new content of such a feed. Not storing the repeated samples was rejected, because the floor must have the last displayed version.
The tests are `TestStalledSampleIsNotLiveAfterTheProxyAndItsWatcherRestart`, and "a stalled sample of a proxy is not live after a reload".

**What remains.** A watcher with empty storage and a new proxy know nothing of the stall (U2).
