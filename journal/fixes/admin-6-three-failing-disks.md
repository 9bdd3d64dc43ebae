# admin-6: a feed saved nothing if three of its five closest routers had failing storage

**Found by** the operator tester (a model), in 6 of 6 runs with full or deleted state directories: 2 to 7 of 12 feeds saved no version, beside 3 to 6 healthy peers. No `saved` was false.

**Cause.** The root took at most two spares, whatever the number of storages that failed.

**Fix.** It takes as many spares as there are failing storages among itself, its replicas and its spares, within its 16 closest neighbors.

**Test.** Three more rows of `TestSpareTakesThePartOfAHolderWhoseDiskFails`.

**Cost.** Each further spare gets a copy of every version while the storages fail.

## oracle-2: no neighbor with working storage

The tester of that fix (a model) filled the disks of 9 of 12 peers, and 6 to 9 of 16 feeds still saved nothing. A root asked its neighbors for theirs only in place of peers without a state directory.
It now does so for failing storages too, and keeps those links. Test: `TestRootDialsPeersWithStorageWhenItsNeighborsDisksFail`. The tester's script passes.

## calls-2: many failing disks (open)

The next tester (a model) filled 20 of 23 disks, and 3 or 4 of 16 feeds saved nothing; before these fixes none saved. By reading, a neighbor names only its 8 closest routers with storage, and a root takes only its 16 closest,
and neither knows beforehand whose storage fails. A fix needs that in the hello, and was not tried. `TestRootFindsThreeWorkingDisksAmongManyThatFail` is expected to fail.
