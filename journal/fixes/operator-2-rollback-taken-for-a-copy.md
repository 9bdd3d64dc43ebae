# operator-2 again: a rollback to 0.1.0 made `state.db` look like a restored copy

**Found by** the original script of operator-2, after the fix of K5. The upgraded peer showed no stored value while its tracker was down.

**Cause.** A copy is recognized by a change time after the last recorded write. 0.1.0 records no time for its writes.

**Fix.** Each transaction also records its id. A higher id in the file shows an earlier release's write, which explains the change time. A backup that is written over the file has the id that it recorded.

**Test.** `TestWriteOfAReleaseWithoutTimesDoesNotMakeTheDatabaseACopy`.
