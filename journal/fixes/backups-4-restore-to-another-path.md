# backups-4: a backup that is restored to another path starts at a lower epoch (open)

**Found by** the tester of the restore fixes (a model). It is part of [disks-11](disks-11-epoch-of-a-private-feed-after-a-restore.md).

**Cause.** The file with the last run's epochs is named after the database's path, so at another path the peer has none, as after a reboot. That case's proof and expected failure apply.

**Not changed.** A name from the directory's device id would join the two paths, but also two peers that were started from copies of one directory, and each would overwrite the other's epochs.

`TestBackupThatIsRestoredToAnotherPathKnowsTheLastEpoch` is expected to fail.
