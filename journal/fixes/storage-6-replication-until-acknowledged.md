# Copies for a new replica were sent once

Id: storage-6. Found by the storage tester (a model), on real processes.

## How it showed

Five peers held 2,000 feeds that nobody watched. After each crash up to 452 versions stayed at two holders or one, with idle links, and six crashes a minute apart lost 8 saved versions.
At 1 Mbit/s one crash left 36 of 60 large versions at two holders.

## Cause

A change of the table sent the latest version of every feed at once, and marked it as sent. The transport drops what exceeds its queues. Repair depended on the replica's inventory, and a replica that holds nothing sends none.

## Fix

The root now drives the repair, from what has been acknowledged and not from what has been sent (`replica_repair.go`). While a replica has not acknowledged an overdue version, the root asks it about up to 128 of them,
and sends the missing ones while the background queue has room. The delay between queries doubles from 1 to 32 s, and starts again when they are acknowledged.

- A replica that has a version in memory and cannot write it is asked again, but not sent it again.
- An acknowledged version is never sent again to the same replica, so one that evicts it causes no loop.
- Spares used to serve only versions of the last 25 s. They now also take older ones, if the root's storage fails or a replica makes no progress for 15 s.
- A version is reported saved however long that took, if it will still be kept for the whole retention.

We first planned to count a replica's inventory as its acknowledgement. An inventory is routed, so any peer could have forged it. Queries and acknowledgements use the replica's own link.
Copies carry the descriptor, because an empty holding expires after 30 s, and a backlog can take longer.

## Tests

`TestReplicationContinuesAfterDroppedCopies`, which also bounds the traffic afterwards, `TestSpareHoldsOldVersionsForANewReplicaWhoseDiskFails` and `TestVersionsAreReportedSavedOnceAThirdDeviceJoins`.

## Cost

One new message type. A new replica gets the older versions about 1 s later than before, and the queries add about 40 bytes per version.
