# open-4: holders deleted the provider's latest version

**Found by** the model that reran the scripts of [five rules](../five-rules.md), in 2 of 28 feeds on real peers. It had been excused as assumption U13.

**How it showed.** A source had no publish times. Stuck replicas continued its numbering, or two of them answered in turn in a feed without versions. After the retention no holder had the latest saved version.

**Cause.** A history kept three versions that a replica's records could have followed. Any other expired by a successor whose order nothing proved.

**Fix.** While a store has under 64 MiB, such a history keeps two kinds of surplus (`store/surplus.go`): its last 8 distinct publications, and every version whose successors have not advanced for the retention, which exceeds a replica's lag.
A feed that keeps changing has no surplus. Without room the three remain, as before, so surplus never makes a store refuse a version.

**Options.**

| option | outcome |
| --- | --- |
| keep every version without a publish time while there is room | every long-lived holder of such a feed would fill up, and scan thousands of versions at each maintenance |
| copy all surplus to new holders | each change of a holder would copy 11 minutes of every feed that has stopped. Only the 8 publications are copied; the inventory's range lets a `get` reach the others |

**Tests.** `internal/core/store/surplus_test.go`, and three new cases of `TestReplicaWithAnEarlierStateDoesNotExpireTheLatestVersion`.

**Cost.** A stopped feed without publish times keeps its last 11 minutes on its holders, and a new holder copies up to 10 of its versions in place of 4.

**A holder that joins later.** The first wording of the new U13 allowed it only 7 versions, where 0.4.0 had allowed any number of another numbering within 11 minutes. The review of the replaced tests (a model) found that.
A test showed that such a holder kept the latest version only if the step to the other numbering was the history's largest, which is also the rule of 0.4.0. It lost it after a larger jump of the provider, or to a second numbering.
With room, the versions before the 8 largest steps and changes of epoch are now copied too: at most 8 more for a stopped feed whose numbers have gaps. Copying the version before every gap would copy all of a feed with sparse numbers.
A step that is below 8 others of the last 11 minutes counts as continuing the numbering. The test is `TestLaterHoldersKeepTheLatestVersionBeforeOtherNumberings`.

**What remains.** Replicas that supply over 7 publications across over 11 minutes lag by more than any rule allows for, and a bounded store must expire something.
