# lag-1: two items whose versions fell kept the rest of a polled batch stale

**Found by** the lag tester (a model), on real processes. The batch rule of K2 caused it.

**Cause.** A polling tab refuses the two items for good, so every later response counted as a lagging replica's.

**Fix.** A response in which another item is ahead of its known version is behind no earlier response, so the older items have gone back. They no longer count until they are accepted again.
A time limit was rejected, because it would show the quiet items of a stuck replica as live.

**Test.** `js/test/batching.test.ts`.

**What remains.** The batch is stale until one of its items has a new version. Until then a stuck replica gives the same responses.
