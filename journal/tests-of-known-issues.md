# A test for each known issue

## Problem

The list of known issues had 55 rows, and said that "most" had a test that is expected to fail. Nothing showed which. Bugs, limits by design and figures that were no longer true stood in the same tables.

## Choice

Each row names the ids of its tests, and `TestKnownIssuesListExactlyTheExpectedFailures` compares them with the `ExpectFailure` and `test.fails` calls of the repository.
The alternative was a list of ids in the tests' package. That would be a third place to keep in step, and a reader of the page would still not know what is tested.

Five expected failures had no row of their own: `K19 (cost)`, `K21`, `K28`, `K31` and the size of the download. For the bugs without a test, one was attempted on 7c760d18 (all simulated):

| row | attempt | result |
| --- | --- | --- |
| `small-mesh-churn` | one of 12 peers crashes every 1 to 2 s, and is replaced at once | never stale in 12 seeds |
| | it crashes or is cut off for 2 to 15 s, as in the check on real sockets | not live for 42 to 135 s in all 12 seeds, where the row said 35 s |
| `small-sides-cut-result` | five sides of 120 tabs, 0 to 150 ms into the period | some side is live in all 12 seeds |
| | the split falls between a request's announcement and its result | no side is live in 1 of 12 |
| `repeated-short-splits` | 12 splits of 3 to 8 s, as long apart | stale for at most 17 s in 12 runs |
| | 24 splits, 1 to 3 s apart, with 2% loss | 19 to 34 s in 6 runs |
| `small-sides-savings` | six sides of 36 tabs for a minute | about 1, 0.3 and 2% stale in the tenth minute; under 0.5% in two runs without the split |
| `restored-numbering` | a restarted numbering without publish times that then rests | no value after 2 minutes. A lagging replica gives the same inputs, so it is a limit |
| two faults of the provider | the schedule of [resuming-after-failures](resuming-after-failures.md), seeds 4 to 12 | only seed 12 fails, at 2.9% stale. A run takes 27 s, so there is no test |
| blind feeds beside crashing fetchers | 80 to 100 tabs, with short visits or `crash_winners` | 0.3 to 2.3% stale in 9 runs, far from the 14 to 40% of large meshes. No test |
| a Pyth Pro batch on 8 tabs that each watch 90 of 255 feeds | adjacent and random feeds, 1 Mbit/s, up to 2 minutes | all versions saved in the 9 runs that printed their count, and at least 99% in 6 more, against 68% in [shared-proofs](shared-proofs.md). The row was removed. Which change fixed it was not traced |

The first guess at three of the five new tests passed: a row's "when" did not have the detail that causes the failure.

`small-sides-cut-result` later passed unexpectedly. Of 48 runs at 79cdb226, some side was live for at least 22 of 24 s in 39, and for at most 1 s in 9. At d7f14d59 no run is under 12 s, but 37 have only 12 to 18 s.
The likely cause of both is that anchors now skip versions (0776941a), which was not isolated. The test now measures that fraction.
