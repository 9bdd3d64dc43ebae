# tab-11, open-15: an open tab of 0.3.0 deleted every held version, and a page dropped entries silently

**Found by** the tab tester (a model); open-15 by the independent check of 0.4.0 (a model).

**How it showed.** A tab of 0.3.0 stayed open over a deploy. Within 10 s after a newer tab had closed, `get` returned 0 of its 5 saved versions, and no tab had an event.

**Cause.** 0.4.0 changed the format of an entry, but kept the database `fetchmesh-held-1` and the channel on which peers notice each other's stop. Every release deleted each entry that it could not decode.
The module also ignored the count of those entries that the core returns.

**Fix.**

- New entries go to `fetchmesh-held-2`, where no earlier tab reads them.
- A Worker copies the entries of `fetchmesh-held-1` as soon as it exists, before its module has loaded, every 10 s while a writer of 0.3.0 or 0.4.0 runs, and after the first heartbeat that one misses. Their other tabs start to delete after the third.
  The originals stay until the core expires them. A crash or a full quota during the copy therefore needs no recovery, and an earlier tab that resumes finds what it wrote.
- The device id comes from the earlier database, so that tabs of two releases count as one holder.
- `Store.Restore` deletes an entry only if its checksum holds and its content fails the hash. Any other may be of an unknown format, and so may one whose feed the peer cannot open. Those stay, in native peers too.
  That delete waits a minute, and is omitted if the version is held by then: the tester of these fixes (a model) saw from the code that it also removed an intact copy in the other database (`TestDamagedEntryDoesNotDeleteItsIntactCopy`).
- The page gets an `error` event for unreadable entries, where a native peer logs one.

**Options.** Raising the version of `fetchmesh-held-1` would lock earlier tabs out with no copy, but they would stop being holders in the middle of a deploy, and a frozen one would block the upgrade.
Moving the entries would take them from a tab of 0.3.0, whose mesh is another.

**Tests.** `js/test/held-store.test.ts`, `js/test/sibling-watch.test.ts`, `TestUnreadableEntryIsDeletedOnlyIfItsFormatIsKnown`, `TestEntryOfAFeedThatThePeerDoesNotOpenIsKept`.

**Cost.** Entries of earlier releases are stored twice until they expire. An entry with a damaged header stays, and is reported at every start, unless another holder's copy replaces it.

**What no release can prevent.** A tab of 0.3.0 still deletes what a tab of 0.4.0 wrote if no newer tab has read it in the seconds between.
While the copy still read and wrote page by page, the tester lost 14 of 100 versions that way, in 1 of 7 runs with 75 MB in Firefox. It now reads everything first.
