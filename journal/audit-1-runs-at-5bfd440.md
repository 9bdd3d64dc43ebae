# audit-1: what the audit's four scenarios showed at 5bfd440 (partly open)

Seed 521 with `--provider-date`, all four at once beside the test suite: timers were up to 650 ms late, and syncs took up to 1 s. None passed.

| scenario | check | finding |
| --- | --- | --- |
| `restart` | `lost_storage` | **Fixed.** A restored copy of a signed feed showed its old value 1 s after the start. The mesh's record was current, but had another epoch and had not yet replaced it, and a signed value did not wait for that. A copy now waits for any record. Test: `TestRestoredCopyOfASignedFeedWaitsForTheMeshsRecord`. |
| `unreliable` | `saved` | **Fixed in the audit.** One of 20,437 had two `held` reports by its deadline, because the audit had [blocked the third holder's output](late-held-event-and-late-gets.md). |
| all but `split` | `retrieval` | **Fixed in the audit.** It [timed 17 calls](late-held-event-and-late-gets.md) from before they were made. In `churn` the median was 7 s, the wait after a change of holders (K12). |
| all but `churn` | `restore` | The wait for the mesh that the fix of K5 added. |
| `churn` | `retry_after`, `outage_backoff` | **Fixed:** [K18](K18-first-requests-of-an-outage.md). |
| `split` | `version_rule` | After the provider's stall, a version is the time of a request that was sent up to 10 s before the publication which it returned. |
| `split` | `small_side`, `majority_side` | A side of 3 shows `tracker_unreachable` in place of `isolated`. Feeds of the 70% side were stale for up to 39 s, against 25. Not traced. |
| `unreliable` | `recovery`, `progress`, `batch_item` | 8 subscriptions did not end live, among them a batched feed whose pause overlapped a split (K19). 7 deliveries beside a bad item were late. |
| `unreliable` | `no_exit` | Two restarted clients found their directory still locked, probably by the killed process. |

Only the first row has a test.

## The independent record

The tester of the last fixes (a model) ran its own load and checker at the same commit. Content, order, leases, `saved` and `Get` held. Two stopped feeds had 28 and 27 requests for one version, in bursts after restarts that mostly had [empty or old disks](audit-1-counts-after-lost-disks.md).
An earlier run had 5 of 5,004 calls of `Get` take 11 to 19 s after all peers restarted (K11), and its fault script flagged 28 replaced contents from `Get`, whose replacements were [unsaved values of the direct fallback](replacement-lost-to-a-late-confirmation.md#the-direct-fallback).
