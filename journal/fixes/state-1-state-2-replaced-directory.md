# state-1, state-2: a peer used its directory's path after the path had changed

**Found by** the state tester (a model).

**How it showed.** A deploy switched a symbolic link, or deleted the directory, and started a new peer. The old peer's stop removed the new one's log files. After a crash that one refused to start, and had lost up to a minute of acknowledged versions (state-1, state-1b).
A peer whose directory was deleted before its first value never showed one (state-2).

**Cause.** The log created its files at the first write and removed them at the stop, both by path. The databases were created and rebuilt by path too.

**Fix.** A peer creates and removes files only in the directory whose database it has locked.

- It opens the directory once, and reaches every file through that handle.
- It creates the log's files at the start, as new files, because a peer whose database alone was deleted may still write to the old ones.
- It creates or removes none once `state.db` in that directory is no longer the file that it has locked.
- The files have new names, `.log2` and `.log3`. The peer that stops during the next deploy is one of 0.4.0, which removes `.log0` and `.log1` at its path. A log that it has left is still applied.

**Options.** Comparing each file with its path before the removal is not enough: a peer that has not written yet would still create its files in the other directory.
Recreating a log that has been removed leaves the time until the next write, in which a crash loses it.

**Tests.** `internal/node/replaced_directory_test.go`: five changes of the directory, before and after the old peer's first write.

**Cost.** A file of the directory can no longer be a symbolic link that leads out of it: the start fails with an error that names the file. The directory itself can be one.
