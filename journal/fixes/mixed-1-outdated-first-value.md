# mixed-1: a first value that was replaced before its peer started

Open. Found by the tester of mixed releases (a model). It is no regression of the speed work: b5d1b0a1 has it too. Whether 0.4.0 has it is undecided.

**How it showed.** On real sockets, a feed's only watcher displayed version 1007 during a cut of 10 s, and restarted without its subscription. Its copy reached the holders, and 1007 was saved.
A receive-only peer that started 30 s later displayed 1006, marked stale, in 2 of 2 runs. Without the cut it displayed the last version.

**Cause.** `replication.HandleCopy` stores the later version and leaves the feed's announcement. In the test, the root and both replicas announce version 31 while their histories have 32, and none is a watcher.
A subscription is answered with the announcement. After `CatchUpTimeout`, `display.showRecordOrStatus` accepts any record, so the new tab displays 31 after 20.5 s.

**Test.** `display.TestFirstValueIsNotAReplacedVersionAfterTheLastWatcherLeftDuringACut` is expected to fail, and does so for this reason on salts 0 to 5. `TestFirstValueIsNotAReplacedVersionAfterTheLastWatcherLeft` omits the cut, and passes on all six.

**Attempts.** Both withhold the announcement in `delivery.HandleSubscribe` and `sendFirstValue`, on any holder. They are on the branch `known-mixed-1`, which was not merged because the core was frozen for the release.

| withheld if | the test, salts 0 to 5 | display, replication and delivery with `-short`, salt 0 |
| --- | --- | --- |
| the history has set the announced version's `SupersededAt` | Fails on all. The restored copy has no `CurrentAt`, so it supersedes nothing. | not completed |
| `History.GetLatest()` is above the feed's record | Passes on all. | pass |

The second was not run on real sockets, in the simulator or with the other tests. Its risk is that the highest held record need not be the latest: after a restarted numbering, or with epochs from two sides of a split,
a holder would withhold a current version from new subscribers until the next update. The other callers of `buildCatchUp`, and relays that hold nothing, still send the earlier version.

**Other forms.** With full uplinks of 1 Mbit/s, the tester saw it three times on a receive-only peer without any cut, and three times in a mesh with peers of 0.4.0.
In the traced one of the latter, a live fetcher's results reached no other holder or watcher for about a minute. A peer that had displayed 1190 restarted with an empty disk, and displayed 1185, stale, in a higher epoch.
Neither form was isolated or has a test. The attempts cannot cover the second, in which no other holder has the later version.
