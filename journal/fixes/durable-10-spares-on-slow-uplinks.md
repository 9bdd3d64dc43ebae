# durable-10: large versions were seldom saved on slow uplinks once a spare was needed

**Found by** the durability tester (a model), on real processes. A relative of [record-9](K13-record-9-large-versions-on-slow-links.md). **Partly fixed.**

**How it showed.** With 250 KB every 10 s on uplinks of 1 Mbit/s, 3 to 5 of 15 versions were saved if a replica's disk failed or half of the peers had no storage.

**Cause.** An overdue copy went ahead of the updates only for a replica. A spare's waited in the background queue, which the updates starve, while a volatile replica's went first and saved nothing.

The root also held its spares back for a full uplink, because it did not know that a replica's writes failed.

**Fix.** An acknowledgement says whether the sender's storage fails. While a holder is volatile or failing (`lacksHolder`), the priority goes to the spares and not to that holder.
Giving it to every spare lost 1 of 20 versions in a healthy mesh, and taking a replica that makes no progress for a failing one lost 3.

| the core's test network, three of six peers volatile, 8 seeds | saved of 120 | worst seed, of 15 |
| --- | --- | --- |
| before | 89 | 1 |
| spares go first too | 99 | 6 |
| and volatile replicas do not (chosen) | 115 | 12 |
| and they get no new version from repair | 112 | 11 |

**A second cause.** A copy lost its priority when the version was 25 s old, although the root reports a save for about a minute. It now keeps it for 75 s.

| the core's test network | unsaved before | after |
| --- | --- | --- |
| as above, 24 seeds | 7 of 360 | 4 of 360; 13 of 1,440 in 96 seeds |
| eight healthy peers, 262 KB every 12 s | 2 of 480 | 0 of 1,280 |

Queries during congestion changed nothing. At most 4 s between queries left 7 of 1,440, but the root would never see a stalled replica, so we dropped that.
In the seeds that we examined, most of the rest had a volatile root, which sends three copies for storage beside its updates.

**Tests.** `TestUnsavedLargeVersionGoesAheadOfTheBackgroundUntilItIsSaved`, and `TestLargestContentIsSavedOnSparesOverSlowUplinks`, which requires two thirds. `TestEveryVersionOfTheLargestContentIsSavedOnSparesOverSlowUplinks` is expected to fail.
The test network saves every version with a failing disk, also without the fix. No unsaved version is reported saved.
On real processes, one run each after the first fix, 12 of 15 were saved with a failing disk (4 without the flag in the acknowledgement), and 11 with volatile peers. After the second, 15 of 15 were in both, and the tester's script, which requires 14, passes.
