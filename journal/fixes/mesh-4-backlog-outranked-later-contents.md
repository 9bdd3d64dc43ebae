# mesh-4: a stream without versions went back to older contents

**Found by** the mesh tester (a model).

**How it showed.** A holder that was paused for 2 to 3 s published its backlog after its successor's contents, and watchers showed it as live under higher versions.

**Cause.** A content was numbered by the time of its publication, which orders only one connection.

**Fix.** It is numbered by the earliest time at which the provider can have sent it, its notice has the span to its arrival, and it is reconciled with the tree's record as a response is.
The contents of one subscription keep their order although their spans overlap: `Response.IsInOrder` on the holder, and the record's signer on a watcher.

**Test.** `TestBacklogOfAPausedHolderDoesNotReplaceLaterContents`, `TestContentsOfOneConnectionDoNotWaitForAHeartbeat`.

**Cost.** After a hand-over such a feed can wait for one heartbeat. A 0.4.0 watcher of a newer holder shows at most one of its contents per heartbeat (by the code).
