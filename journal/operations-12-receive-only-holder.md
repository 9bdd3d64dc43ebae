# operations-12: a peer that was switched to `receiveOnly` still held and uploaded

**Found by** the operations tester (a model).

**Cause.** `RestoreHeld` did not read the option.

**Fix.** A receive-only peer ignores the entries and leaves them in storage, so they are served again once the option is removed. Deleting them could lose a saved version's last copy.

**Test.** `TestReceiveOnlyPeerLeavesItsStorageUnread`.

**Cost.** Switching a holder to `receiveOnly` counts as its departure.
