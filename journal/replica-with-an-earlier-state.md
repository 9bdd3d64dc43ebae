# A later request is not always a later publication

**Problem.** A provider without times restarted its numbering (100414, then 425 to 442) and stopped at 442, which was saved. A replica that was stuck at 100413 then answered. That record had a higher id and a
later request, so every native holder deleted 442 after the retention, in 2 of 2 runs. The rule of `contents-and-retention.md` proved when a record was *served*, and took that for when it was *published*.

## How a higher id can be an earlier publication

| the record is | what prevents the deletion |
| --- | --- |
| from an old disk, a paused fetcher or a queued copy | the time of its request, as before |
| from a replica with an earlier state, and has a publish time | the publish times. `asOf` is no evidence, because a gateway can add it |
| from a stuck replica: of a withdrawn numbering, or any content of an unversioned feed | **the version before the last publication stays** |
| from a replica that advances through a withdrawn numbering | **the version before the largest gap stays** |
| from a replica that a fetcher, or the other side of a split, took for a new epoch | **the version before the last new epoch stays** |

The last two stay until their successors have advanced for the retention, which exceeds the 10 minutes of lag that fetchers allow for. The advance is measured to the last superseded version, because a new holder
gives a repeated response a new time. On a feed that keeps changing, a version expires at most two publications later than before.

## Options

Only the last was built.

| option | outcome |
| --- | --- |
| distrust a content that the holder has from an earlier epoch | fails once that copy has expired, for a version that nobody fetched, and on a new holder |
| distrust a gap above a threshold | a rollback can be of any size, and the versions of an unversioned feed are times |
| expire an untimed version only by a publication a retention later | every stopped or unwatched feed keeps 11 minutes of versions, and each new holder copies them |
| **keep at most three versions, derived from the history at each expiry** | no new field in storage or on the wire, so restarts and copies need no rule; chosen |

The first draft kept all contents of a kept number, as forks expire together. 8,192 epochs of one number then filled a history for good, so that applies only up to 16 contents.

## Tests

Each of the six cases of `TestReplicaWithAnEarlierStateDoesNotExpireTheLatestVersion` loses the version without `markLatestCandidates`.

## What remains

Without publish times, the latest version still expires if a replica's two or more versions continue its numbering without the largest gap, or if stale replicas keep supplying higher versions for over the retention.
A provider that really publishes those versions gives the same responses, and a bounded store must expire something.
