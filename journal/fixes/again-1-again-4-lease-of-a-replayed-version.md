# again-1, again-4: a replayed version had the lease of the subscription

**Found by** the tester of the follow-up fixes (a model), on real peers.

**How they showed.** again-1, a regression of flow-6: a provider replayed 20 quotes 200 ms apart, and the first was live for 4 s, where 0.4.0 had 0.2 s. again-4, the rest of flow-1: each answer ended with a replacement that looked swapped, so a tab in `direct` mode subscribed again, 20 times in 30 s, and stayed live with the orphan.

**Cause.** A version that answered a subscription was current as of that subscription. A successor that was held back or ignored did not end that lease. In `direct` mode, the earlier versions of each replay also reset the backoff.

**Fix,** in `lease.Stream` and its TypeScript copy:

- After a gap of over 50 ms, each version of a replay is published at once, with no lease beyond its own date. That ends the lease of the first. Only a heartbeat from 1 s after the last confirms it. Such a replay may now last for over 5 s, and a sampling period does not delay it.
- A swapped message takes the subscription's lease from the version before it, if that still waits.
- The version at which a feed has stalled waits 1 s in the next answer, so the previous rule also covers a paced replay. The backoff in the group's table marks it, also for the next holder, which reads it at each message because the table can follow its subscription.
- `fetchDirect` cannot withdraw a value, so it waits 1 s for the successor of one that is over 5 s old.
- In `direct` mode only a usable new version ends a backoff.

**Options.**

| option | outcome |
| --- | --- |
| wait 1 s for the successor of every first version | no replayed version is ever live, but the first value of each quiet feed is 1 s later, and a takeover has 1 s less of its 3 s |
| take the last message of a repeated answer as the latest | a provider whose log has a real swap replays it in the same order, and heartbeats would keep the earlier version live (report-1) |

**Tests.** `streammodel/replay_test.go`, and three tests of replays in `js/test/streams.test.ts`. On real peers the first quote is now live for at most 0.1 s and the orphan not at all, with 3 subscriptions.

**Cost.** A feed is live 1 to 2 s after the end of a paced replay, and 1 s later if a stall is answered with the same version. `fetchDirect` of a quiet feed without usable times takes 1 s longer. A reorg to a lower number, without times, leaves the feed stale until the chain has passed the orphan, as with polls.

**What remains.** The first version of a paced replay is live until the second arrives, as in 0.4.0. Until then it looks like a provider's current version (U2).
If the last holder's table is lost, a paced replay can give an orphan one more lease on its successor.
