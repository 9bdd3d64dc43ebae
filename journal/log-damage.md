# Damage of the write-ahead log

## Problem

A log ended at its last intact frame. After a crash, a truncated, zeroed or deleted end therefore looked like an interrupted write: a real peer that had shown version 1030 started without an error and showed 1022. One flipped bit in the header of the held versions' log dropped 21 of 30 versions, because only the header had the value with which the frames begin.

## Options

| option | detects | cost |
| --- | --- | --- |
| A preallocated file with a fill pattern | truncation and zeroes, but not damage of the last write | 16 MiB written again for each use |
| The end offset in the header, synced with the next write | all but the last write before a power loss | one more page |
| **The end offset in the header, synced before the acknowledgement** | every loss | one more page and sync, as bbolt has |

Only the last was built, since the others leave a confirmed write that can be lost silently. `BenchmarkSaveValue` has a median of 0.41 ms against 0.46 ms before (measured once on a loaded machine, so the difference is noise). A disk with a slow sync pays it twice.

The database stores the generation of its last checkpoint while the log's files exist. That reveals a deleted or emptied file, and one of another backup. It also names the only two generations that can be missing, so their frames are found without a header, and no stale frame is replayed.

A recovered log is now applied before anything is appended, which removed the code that continued an old file. After a crash on a full disk, values are withheld until the database can grow, as they were before the log.
