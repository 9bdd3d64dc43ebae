# storage-8, operator-4, field-14, record-4, operations-6: a damaged database crashed the application at every start

**Found by** the storage, operator and field testers (models).

**Symptom.** One zeroed page, a truncated file, or a `tar` of a running peer's directory made `fetchmesh.New` panic or end with SIGBUS. A flipped bit in a stored record showed its content under another version (record-4 and operations-6, from the record and operations testers, models).

**Cause.** bbolt maps its file and trusts every page.

**Fix.** `internal/boltfile` reads the file with bounds checks before bbolt opens it: both meta pages, every tree page, the order of the keys and the freelist.

- A damaged `state.db` is an error that names it. Starting without it would drop the version floor silently. One invalid meta page counts too, since bbolt would fall back to the transaction before.
- Each record and epoch in `state.db` now has a checksum, in a new bucket. The checksum names the write that it belongs to, so a directory that an earlier release has written since is not taken for damaged.
- A damaged `held-1.db` is rebuilt from the entries that intact pages lead to. Deleting it was simpler, but a sole holder would lose every version to one page.
- Transactions run under `recover` and `debug.SetPanicOnFault`, for damage while the peer runs.

**Options not taken.** `recover` with `Tx.Check`: the check runs in its own goroutine, where a fault is fatal, and a torn copy can have a cycle of pages, which overflows the stack. A compacted copy at each start needs free disk space to start at all.

**A wrong guess.** The first version required only that a page's keys lie within its parent's bounds. A flipped bit in a branch key passed that, and the next write then corrupted the tree: bbolt finds a page's entry in its parent by the page's first key. They must be equal.

**Tests.** `internal/node/damage_test.go`: every page zeroed, truncated, torn and with flipped bits; a truncation under an open database; and 200 random transactions whose files must all pass.

**Cost.** Each start reads both files once more. Each stored value writes 24 bytes more.
