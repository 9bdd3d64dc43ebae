# audit-1: watchers follow the restarted numbering of a batched feed late (open)

**Found by** the audit's `wrong_version` check: after 30 to 46 s, against a limit of 25. The watchers keep the old numbering's last version until then.

The audit's runs were not traced. The core's test network, with responses of up to 3 s, has two cases:

| source | result | cause |
| --- | --- | --- |
| The audit's: a period of 3 s and publish times, with a rolling restart and two splits | 4 of 50 seeds have a feed that is 26 s or more late. In three it is 26 to 39 s, in or 35 s after the second split. | In the one that was read, the numbering restarts as the split begins, and the two largest sides accept the new epoch within 13 s. The rest of the 39 s was not traced. |
| The same, in the fourth of those seeds | One feed has no version for the last 7 minutes of the run. | A share under 1 in the rolling restart leaves a version with a count of 7 and no request for 47 s. The numbering restarts in that time. The next two answers are held back and bring the count to 8, so no request can confirm them. |
| A period of 10 s without publish times, and no fault | Watchers are 41 to 61 s late in about half of the feeds. | The fetchers accept the epoch after about 14 s. A watcher lowers its version only for a live record or a later publish time. The new epoch has lost its phase, and the watchers accepted none of its records for up to four more periods. |

The sources that are not batched were at most 22 s late, or 41 s without publish times behind lagging replicas (2 seeds each, no faults).

**No fix was tried.** The watcher's condition keeps an old disk or a replay from lowering the version. A confirming request beyond the count could be the ninth for a version that the other side has requested too.

**Test.** `TestWatchersFollowARestartedNumberingOfABatchInTime` is expected to fail.
