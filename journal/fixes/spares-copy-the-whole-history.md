# The spares of a new root copied its whole history

Found by the transport developer (a model), in a test that counts the packets of a change of holders.

**How it showed.** `TestNewHoldersGetSeveralSmallVersionsPerPacket` failed on some draws, with up to 148 packets for 137 versions.

**Cause.** A new root has no acknowledgement of any version, so its latest ones are overdue and it takes spares. It then sent them every version with under three known holders, before its replicas had said that they have all of them.

**Fix.** One rule decides both whether to take a spare and what it gets: older versions count only while storage fails or is missing, or a replica makes no progress.

**Failed attempt.** We first took the spares for replicas that a new root picks before it has all its links, and delayed its queries by 2 s. That raised the mean over 25 draws to 113 packets. It was 81 before, and is now 69.

**Cost.** While a replica is slow but has not yet stalled for about 15 s, the older versions that it lacks have two holders.

**Test.** `replication.TestSparesOfANewRootGetNoOldVersions`.
