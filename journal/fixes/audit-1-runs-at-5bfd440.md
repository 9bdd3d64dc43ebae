# audit-1: what the audit's four scenarios showed at 5bfd440 (partly open)

Seed 521 with `--provider-date`, all four at once beside the test suite: timers were up to 650 ms late, and syncs took up to 1 s. None passed.

| scenario | check | finding |
| --- | --- | --- |
| `restart` | `lost_storage` | **Fixed.** A restored copy of a signed feed showed its old value 1 s after the start. The mesh's record was current, but had another epoch and had not yet replaced it, and a signed value did not wait for that. A copy now waits for any record. Test: `TestRestoredCopyOfASignedFeedWaitsForTheMeshsRecord`. |
| `unreliable` | `saved` | **Fixed in the audit.** One of 20,437 had two `held` reports by its deadline, because the audit had [blocked the third holder's output](late-held-event-and-late-gets.md). |
| all but `split` | `retrieval` | **Fixed in the audit.** It [timed 17 calls](late-held-event-and-late-gets.md) from before they were made. In `churn` the median was 7 s, the wait after a change of holders (K12). |
| all but `churn` | `restore` | **Fixed.** The fix of K5 made [intact directories](K5-old-or-empty-disk.md#an-intact-directory) wait for the mesh too. |
| `churn` | `retry_after`, `outage_backoff` | **Fixed:** [K18](K18-first-requests-of-an-outage.md). |
| `split` | `version_rule` | **Fixed in the audit,** and a related wrong order in the product: [the version of a held request](audit-1-version-of-a-stalled-request.md). |
| `split` | `small_side`, `majority_side` | `small_side` is **fixed:** [the reason outlasted the outage](audit-1-reason-after-a-tracker-outage.md). `majority_side` is [open](#feeds-of-the-70-side). |
| `unreliable` | `recovery`, `progress`, `batch_item` | 8 subscriptions did not end live, among them a batched feed whose pause overlapped a split (K19). 7 deliveries beside a bad item were late. |
| `unreliable` | `no_exit` | **Fixed:** [the lock of a killed peer](audit-1-lock-of-a-killed-peer.md). |

## Later runs

All had seed 521 and `--provider-date`, one at a time on 4 cores of a busy machine. `restart` needs up to 93% of those. `churn` was not run.

| scenario | commit | load average | result |
| --- | --- | --- | --- |
| `split` | cbd1f7b | about 40 | Passed. The longest time not live on the 70% side was 22.5 s. |
| `unreliable` | c709e13 | about 200 | Failed. `restore`, `no_exit`, `small_side` and `version_rule` passed. From the final sweep on, with 21,425 late timers in the run, `retrieval` (1,667), `no_loss` (212), `latest_content` (192), `recovery`, `survival`, `progress` and `saved` (1) failed. |
| `restart` | 7891a7c | about 120 | Failed. `restore` passed. After all clients restarted, with 5,813 late timers in the run, one feed had no request for 75 s, and `retrieval` (59), `latest_content` (4), `recovery`, `survival`, `progress` and `version_rule` (234) failed. |
| `restart` | e428d02, before these fixes | about 45 | Failed: `version_rule` (1,461), `restore` (28), `saved` (1). |
| `restart` | 6241225 | about 50 | Failed: only `version_rule` (1,192). |

The two overloaded runs were not traced. Their `latest_content` results are wrong answers: `Get` returned an earlier epoch's content after 7 s or more.

`version_rule` in `restart` had [a cause that is fixed](audit-1-version-after-a-slow-date.md).

## Feeds of the 70% side

The violations that the log lists are of unsigned feeds with unknown timing, which are live for a third of the time. The side's share pays for about one poll per update, so a poll came every 5 to 8 s, and often found a version that was already 5 s old.
The others had 1 or 2 s of lease left, and delivery took about 1 s, with syncs of up to 0.8 s.
More polls would exceed the side's share, and a longer lease would be unsound, so it stays open.

`TestBlindFeedWithoutAsOfStaysLiveOnTheLargerSideOfASplit` shows it in the core's test network, and is expected to fail. With 10 tabs and 10 such feeds, the longest time not live in 3 minutes was 26 to 35 s on the 70% side, and 11 to 20 s without a split (4 seeds each).
It needs no overloaded machine. With responses 0.5 or 1 s slower it reached 33 and 44 s without a split too. With neither a publish time nor `Date` in the responses it stayed under 11 s.

## The independent record

The tester of the last fixes (a model) ran its own load and checker at the same commit. Content, order, leases, `saved` and `Get` held. Two stopped feeds had 28 and 27 requests for one version, in bursts after restarts that mostly had [empty or old disks](audit-1-counts-after-lost-disks.md).
An earlier run had 5 of 5,004 calls of `Get` take 11 to 19 s after all peers restarted (K11), and its fault script flagged 28 replaced contents from `Get`, whose replacements were [unsaved values of the direct fallback](replacement-lost-to-a-late-confirmation.md#the-direct-fallback).

## `unreliable` at 1644b42

Seed 631 with `--provider-date`, on 8 cores of a busy machine (timers up to 353 ms late). `saved`, `retrieval`, `no_loss` and `latest_content` had no violation, so the failed calls above came from the overload on 4 cores. It failed three checks, none of them traced:

| check | finding |
| --- | --- |
| `recovery` | 15 of 852 subscriptions were not live in the last 25 s, among them those of two feeds behind caches. |
| `progress` | One batched feed without timing ended with a version from 276 s of 600. |
| `wrong_version` | 4 clients followed a batched feed's restarted numbering after up to 46 s, against 25. The test network has [such delays](audit-1-restarted-numbering-of-a-batch.md). |
