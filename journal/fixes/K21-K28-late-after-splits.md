# K21, K28: late deliveries in and after splits

**Found in** the project's earlier records. **Open, and partly traced.**

K28: seeds 13, 69, 75, 235, 285 and 312 of `TestRandomSplits` passed when they were run again. Nothing was changed for them, and every change to the protocol shifts a seed's trace, so that shows no fix.
Seed 385, with an overloaded tab, failed in every build until 5bfd440. `TestMeshWithAnOverloadedTabConvergesAfterItsFaults` runs it, and now passes, as do those six and 8044, 8173, 8194 and 8197. No change was aimed at it, so the cause may remain.
It does: since [relayed links become direct](history-relayed-links-after-a-split.md), seed 385 has 98.87% on time for a limit of 99%. Without that change it has 99.42%, and one 10 s interval at 98.3%. Its late updates were not traced.
`TestMeshWithAnOverloadedTabIsOnTimeAfterItsFaults` has that assertion, and is expected to fail. With the same faults and seeds 386 to 390, the time from 110 to 150 s is now over 99.8% on time, where it was 91 to 100%.
After the [fixes of the queues](limit-4-queue-expiry.md) and others, seed 385 passed. That is chance: 3 of 12 seeds with its schedule have an interval under 99%, so the test now tries seeds until one fails.

K21: the audit's run was not repeated. In the core's simulation, batched feeds behind lagging replicas lack a version on the largest side for 41 to 57 s, on the first seed.
`TestBatchedFeedsReachTheLargestSideOfASplitInTime` is expected to fail. Its cause may differ from the audit's.
Since the later changes to batches, none of its 30 seeds is late in a split. Seeds 5 and 28 lack a version for 26 s, against a limit of 25, in the first 45 s of the mesh. Members that started together and a probe had used five requests of a new feed's version, a lagging replica answered the last, and the backoff counted from the probe, 5 s before the version was expected.
It now counts from the expected time (`TestBackoffStartsWhenTheVersionIsExpectedAndNotAtItsProbe`), and the 3 of 60 seeds that were late in a new mesh pass.

About 1 seed in 30 is still late for 29 to 70 s, mostly in the split in three, where the largest side has 64%. One was in a new mesh, and was not traced. In those whose requests were read, wrong versions, lagging answers and duplicates had used that side's 5 requests of a version, or the group's requests were 10 to 30 s apart as in debt.
A side that exceeds either can exceed the limits together with the others, whose requests it cannot see.

Seeds 50 to 199 were compared when [relayed links began to become direct](history-relayed-links-after-a-split.md): 11 failed without that, and 17 with it, by up to 49 s in both. The further failures are all in the last splits, and were not traced.
In seed 51 every version arrives in time, but one feed is not live for the last 36 s.

## Blind batched feeds that stop for minutes (partly fixed)

The [audit](audit-1-runs-at-5bfd440.md) had one without a request for 6 minutes. On the core's test network, with lagging replicas, a rolling restart and two splits, 9 of 40 seeds have one of their 8 feeds without a version for 4 to 7 minutes.

Four were traced, all in the rolling restart. The version's sixth request is made when the contract says that it is replaced, and its answer is unchanged, as from a lagging replica. That starts the 50 s wait of a pause.
A share under 1 in that time charges the seventh request to a possible other side, and the eighth is kept until 5 minutes after the version was found. The audit's cause may differ.

A feed that has paused has the same inputs. Making the eighth request after 50 s would stop that feed for 10 minutes in place of 5, and omitting the charge would allow a ninth in a real split. Neither was tried.

**Fix** (`batch/lagging_poll.go`). On an endpoint that has shown lagging replicas in the last 10 minutes, the sixth request of such a version waits until it is 4.85 s overdue. That adds no request, and changes no charge.

| 100 seeds | before | after |
| --- | --- | --- |
| seeds with a feed that lacks a version for over 4 minutes | 11 | 4 |
| feeds, of 800, that lack one for over 45 s | 39 | 16 |
| requests per run | 422 | 422 |
| most answers with one version | 7 | 6 |
| time live | 44.4% | 43.8% |
| seeds with a lease that is too long (K2) | 14 | 14 |

**Cost.** A version that the four early polls miss is found up to 4.85 s later on such an endpoint.

**Test.** `TestBlindBatchedFeedsSeldomStopBehindKnownLaggingReplicas` has no faults, and allows 4 of 48 feeds to stop. Without the fix 12 do, for about 53 s. With it 3 of 192 did in 24 seeds, which were not traced.

**What remains.** In both remaining long stops that were traced, no answer had revealed the lag yet. A longer lag is not covered either. Waiting on every endpoint would delay about a quarter of all such versions, and was not tried.
`TestBlindBatchedFeedsContinueAfterSplits` is still expected to fail. It now goes on after a seed whose only failure is another one, such as a lease.

## Other schedules (simulated)

| run | what failed | cause |
| --- | --- | --- |
| `TestRandomSplits` 8173, 8194, 8197 | 3 to 4% stale after the faults | Versions arrive at once, but a device whose clock has jumped an hour ahead gives no lease after a few fetches in a row. Without that event, 8197 has no stale time. |
| `TestRandomSplits` 8175 | 1.65 requests per update after the faults | The checker drops a tab for good once it has misbehaved. It then counts the requests for feeds that only this tab watches, but not their updates. With them the figure is 1.16. |
| `many-splits`, 30 tabs, seeds 10 and 13 | one feed stale for good | [Fixed](K28-crashed-members-on-a-holders-list.md). |
| the same, seeds 3 and 11 | one `Get` of 10.6 s during the mass crash; four of 18 s among the three survivors | Both resemble the cases of [K12](K12-late-get-on-bad-networks.md): all neighbors leave, and 20 calls a second on three tabs. Not traced further. |
| `islands`, 300 tabs | 46 late calls of `Get` | All succeeded, in 11 to 18 s, and all overlap the 10 s in which each link takes 4 s. One round trip over two links then takes 16 s. This is K12, and the scenario's targets allow it. |
