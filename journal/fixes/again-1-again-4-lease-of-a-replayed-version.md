# again-1, again-4: a replayed version has the lease of the subscription

**Open.** **Found by** the tester of the follow-up fixes (a model), on real peers.

**How they show.** again-1, a regression of flow-6: a provider replays 20 quotes 200 ms apart, and the first is live for 4 s, where 0.4.0 had 0.2 s. again-4, the rest of flow-1: each answer ends with a replacement that looks swapped, so a tab in `direct` mode subscribes again and stays live with the orphan.

**Cause.** A version that answers a subscription is current as of that subscription. A successor that is held back or ignored does not end that lease, in `lease.Stream` and in its TypeScript copy.

**Not tried.** Ending the lease at any later message of an answer, and taking the last message of a repeated answer as the latest.

**Tests.** `TestFirstVersionOfAPacedReplayIsNotCurrent` and `TestReplayedVersionBeforeASwappedOneIsNotCurrent`, which are expected to fail.
