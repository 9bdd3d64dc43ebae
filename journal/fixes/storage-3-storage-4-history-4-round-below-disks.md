# A new round started below what the disks held

Ids: storage-3, and the half of storage-4 and history-4 that follows a restart. Found by the storage and history testers (models), on real processes.

After all peers had restarted, holders refused a reorg or a new numbering that had happened meanwhile, and after one epoch no version was reported saved again.
A round starts at epoch 0 and revision 0, and nothing compared it with the restored records.

The revision is now the time of the request, and the root renumbers a fresh record that a stored one outranks (`rebase.go`); see `../record-order.md`.

Tests: `TestNewRoundContinuesAboveTheStoredRecords`, and `TestLaggingFirstResponseIsNotRenumberedAboveTheStoredRecord` for the opposite mistake.
Cost: the fetchers rebuild their round once after a renumbering, and a batched feed loses its lease evidence.
