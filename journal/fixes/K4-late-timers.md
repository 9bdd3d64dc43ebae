# A mark is late when timers are

Id: K4, from the project's earlier records.

There is no fix for the mark that a peer pushes. In execution A the process runs on; in B it gets no CPU from 500 ms before the deadline until 300 ms after. Both are the same until then, so the mark must precede the pause in both.
That holds for a pause of any length, so only a feed that is never live is safe. Marks already come earlier after a late timer, and every read of a state compares the lease with the clock, so an application that reads before it acts is never told an outdated `live`.

`TestFirstLateTimerMarksInTime` is expected to fail.
