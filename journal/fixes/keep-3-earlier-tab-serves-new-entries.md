# keep-3: an open tab of 0.4.0 did not serve what a newer tab had held

**Found by** the tester of the storage fixes (a model). The fix of tab-11 caused it.

**How it showed.** Tabs of 0.4.0 and of this release are one device in one mesh. After the newer one had closed and the two other holders had stopped, `get` returned 0 of its 60 versions. They were on disk, for the next tab of this release.

**Cause.** New entries were only in `fetchmesh-held-2`, which 0.4.0 does not read.

**Fix.** While a writer of an earlier release is heard, a Worker mirrors its entries to `fetchmesh-held-1`, and sends heartbeats on that release's channel (`Format1Bridge`). Nothing depends on the mirror, so a tab of 0.3.0 may delete it.
A peer of 0.4.0 evicts saved versions when it restores over 96 MiB (tab-12), and counts up to three times their size. The mirror is therefore removed once that database has over 32 MiB.

**A failed attempt.** At first the heartbeats ended with the mirror. A tab of 0.3.0 took that for a stop, and deleted what a tab of 0.4.0 had written since the last copy: 9 and 12 of 100 saved versions in Firefox.
They now continue until the Worker ends, and 3 of 3 runs lost none.

**Tests.** `js/test/held-store.test.ts`, `js/test/sibling-watch.test.ts`.

**Cost.** Beside such a tab each entry is written twice, and the Worker lists the keys of both databases every 10 s.

**What remains.** Beyond 32 MiB, or if the earlier tab has written nothing, the versions are served again only when a tab of this release opens. A mirror without those limits would bring back tab-12, and double every browser's writes. The test `keep-3` is expected to fail.
