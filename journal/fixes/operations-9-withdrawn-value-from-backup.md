# A restored backup showed a withdrawn value although the mesh had answered

Id: operations-9. Found by the operations tester (a model), on real processes.

The provider had restarted its numbering since the backup. The mesh's lower version needs seconds to overrule a restored one, and the restored value was released as soon as any current record had arrived.

An old restored value now waits until the mesh's record has replaced it or is shown to be earlier, by its publish time or its signed position, or for 20 s.

Test: `TestOldDiskFromBeforeARestartedNumberingIsNotShown`. Cost: behind a lagging replica without publish times, an old stored value shows after 20 s.
