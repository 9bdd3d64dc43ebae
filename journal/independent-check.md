# An independent check of the promises under faults

Killing, pausing, cutting off or restarting a peer may cost time, but never a right answer. [`audit/`](../audit/README.md) records what real clients send and get under such faults, and checks that record.
Its provider, network, clients and checker were written from the requirements and the manual, and share no code with the product. All figures are measured on real sockets. **The verdicts are model-labelled.**

## The promises

| promise | stated in | checks |
| --- | --- | --- |
| Content matches its hash and signature, also as a delta, from a stream or through the proxy | [integrity](../docs/promises.md#integrity), [signatures](../docs/sources.md#signatures), [proxy](../docs/proxy.md) | `content`, `proof`, `latest_content`, `scope` |
| (epoch, version) never goes backward: per process, state directory, tab and profile | the same, [Go](../docs/go.md#status), [pages](../docs/integration.md#states) | `version_order`, `version_rule`, `epoch`, `profile_floor` |
| A peer with an old or empty disk catches up before it answers | the same, [Go](../docs/go.md#state-directory) | `lost_storage`, `cached_only`, `restore` |
| Saved means three holders, and any connected peer then gets it within 10 s, or 30 s near a partition | [durability](../docs/promises.md#durability) | `saved`, `holder_kind`, `retrieval`, `get_new_peer`, `no_loss` |
| A value is live for at most 5 s after the next publication | [freshness](../docs/promises.md#freshness), [streams](../docs/sources.md#streams) | `stale_mark`, `lease`, `stale_reason` |
| At most 1.5 requests per update and 8 per version, with second fetchers and each version of a stream; only watchers pay; caps hold | [cost](../docs/promises.md#cost), [proxy](../docs/proxy.md#what-the-proxy-requests) | `cost_per_update`, `cost_per_source`, `cost_per_version`, `request_owner`, `request_cap`, `proxy_cap` |
| The tabs of a browser share one peer | [pages](../docs/integration.md#several-tabs) | `shared_peer` |
| No promise: the audit's own limits on the time that a fault may cost | | `survival`, `recovery`, `progress`, `wrong_version`, `majority_side`, `small_side`, `proxy_failover`, `stream_takeover` |

The last row exists because a mesh that is always stale keeps the freshness promise. The README lists every check, and what is not checked.

## Method

`churn`, `restart`, `split` and `unreliable` run 50 native processes on loopback. `crowd` (41 native peers) and `tabs` (11, and 3 Chromium browsers with 3 tabs each) add two instances of the proxy, three kinds of stream and order books.
The kernel had no netem, so those two give each host a namespace with a TUN device, and the audit forwards every packet with 80 ms of delay, 2% loss and an uplink of 1 Mbit/s. `go test ./audit` shows that each check fails on an edited record.

The runs reach the mechanisms, which is shown without a change to the product:

| mechanism | evidence in `crowd` 905812 or `tabs` 201714 |
| --- | --- |
| deltas | A leaf received 2,500 KB, with all headers and control traffic, and displayed books of 7,305 KB when deflated. |
| second fetchers | 163 versions were requested by two clients within 80 ms, up to 38% of a feed's. A control run with `OptionalRequestBudget` 1 had 10 and 2% in 6 minutes, and failed that check. |
| the proxy's cap | An instance reached 100% of it, and never more. |
| the shared peer | Three browsers had 49 peers in turn, and 274 calls of `get` without a hash spanned a replacement. |

## Runs

**The final code, 95040c55,** with five scenarios at a time on 12 cores; timers were up to 0.62 s late. In 1,137,168 values and about 92,800 calls of `get`, no content was wrong, no version fell, no stale mark was late, no saved content was lost, and the cost held.
**Four of the six runs failed,** on time limits or on the reason that a state gave. One promise is missed: the 10 s of a tab's `get` without a hash.

| scenario and seed | values | `get` calls | requests per update; most for a version | violations |
| --- | --- | --- | --- | --- |
| churn 585038 | 64,393 | 4,618 | 1.13; 5 | none |
| restart 994209 | 109,696 | 10,029 | 1.21; 4 | `refused_client` 1: finding 8 |
| split 462823 | 174,723 | 16,205 | 1.26; 5 | `minority_side` 4: finding 8 |
| unreliable 403693 | 372,824 | 28,817 | 0.77; 7 | `recovery` 8 and `progress` 5: finding 7 for five watchers; three of a cached feed without timing were not live in the last 25 s, which was not traced |
| crowd 536208 | 270,427 | 17,008 | 1.09; 4 | none |
| tabs 731400 | 145,105 | 16,132 | 0.93; 4 | finding 1: 23 of 215 calls, up to 18 s; two calls without a hash, made before the tab's peer had joined, took 10.7 and 11.5 s; `stream_takeover` 18, up to 33 s, and `survival` 11, up to 64 s, which were not traced |

Earlier runs, on 4 cores of a machine with a load of 30 to 250:

| commit | scenario and seed | values | `get` calls | most requests for a version | violations |
| --- | --- | --- | --- | --- | --- |
| 7bd527ac | churn 62657 | 66,857 | 4,801 | 4 | none |
| 7bd527ac | restart 40236 | 90,930 | 10,071 | 4 | none |
| 7bd527ac | tabs 51001 (5 minutes) | 84,605 | 8,029 | 3 | finding 1 in 8 calls; finding 4; three errors of the check |
| 7bd527ac | crowd 51002, starved | 238,144 | 16,662 | 4 | finding 3; `survival` 812 at a limit of 25 s; `minority_side` 1 |
| 7bd527ac | split 65325, starved | 155,243 | 15,630 | 5 | finding 6: `retrieval` 241, `no_loss` 177; `version_rule` 15; about 900 late deliveries; one error of the check |
| 7bd527ac | unreliable 70869, starved | 314,628 | 24,270 | 6 | finding 6: `retrieval` 657, `no_loss` 151; `version_rule` 92, `restore` 85, `saved` 12; about 1,150 late deliveries |
| 7bd527ac | tabs 51003, starved | 152,090 | 15,566 | 3 | findings 1, 4 and 6: `retrieval` 195, `no_loss` 15; `restore` 41, `shared_peer` 4; 98 late deliveries |
| 9e182c52 | split 713434 | 173,332 | 16,104 | 4 | none |
| 7822599d | tabs 201714 | 153,444 | 15,711 | 4 | finding 1 in 22 calls; `retrieval` 4, three of them finding 2; 27 late deliveries |
| d8df6d1d | unreliable 113459 | 373,084 | 29,401 | 6 | finding 5; a `held` line 352 ms after `saved` (limit 250) in a process that was 194 ms late; a small side joined for 10.3 s (limit 10) |
| 59ba328b | crowd 905812 | 267,377 | 17,003 | 4 | finding 3: `stream_takeover` 32, `survival` 8 |
| 59ba328b | crowd 51004, the control | 172,128 | 9,934 | 4 | only `second_fetcher`, as intended |
| bb9d45ba | tabs 369198 | 152,363 | 15,374 | 4 | finding 1 in 28 calls; finding 4: 107 late deliveries; one error of the check |
| bb9d45ba | churn 288178 | 65,198 | 4,696 | 4 | finding 7: `survival` 55 |

*Starved* means that two runs shared the 4 cores, which was a mistake: timers were up to 0.95 s late. Even then no content was wrong, no version fell, no stale mark was late and the cost held.
The `version_rule` cases that were traced are requests that took seconds to arrive, and in the `saved` cases the third `held` line came up to 1.3 s late.

## Findings

The first seven cost time, and the feeds were marked stale meanwhile.

1. **A tab's `get` without a hash takes 10 to 27 s if its peer is replaced during the call,** against the promised 10 s. It is an [open bug](fixes/replaced-caller.md). Calls with a hash are not affected by it.
2. **A new peer can stay a leaf that gets almost nothing.** It joined a mesh of 14 a second after three of them were killed, and another followed. For 13 s it was joined, its feeds turned `isolated`, and three calls for a 12 KB content took 10.5 to 25 s, two of them by hash.
3. **Streams are slow to return after two faults.** With a paused holder that was also the feed's root, no member connected for 20 s; other takeovers took up to 7 s.
   A batched stream without timing had no connection on either side of two splits of 71 to 29, for 79 s. It was live for 56 to 81% of a run, and the other streams for 76 to 94%.
4. **A mesh of 14 takes churn for a split** ([analysis](churn-is-not-a-split.md)). A polled feed stopped for 40 s and a stream for 124 s, with the reason `isolated`.
5. **Six fetchers in a row that crash stop a batched feed** for the remaining 327 s of the run, as the [known issues](../docs/known-issues.md) say.
6. **An overloaded holder stays overloaded.** With too little CPU, or with 5 calls a second for 12 KB versions of one feed on an uplink of 1 Mbit/s, that feed's calls slow down until they fail after 30 s.
   In `split` 65325 nearly all failures were of three feeds, and the mesh had not recovered 35 s after the load ended. The holders kept running, and later calls returned 41 of the 194 contents; the rest were not returned before the run ended.
7. **A bad signature just after an outage continues the backoff.** The first response after 15 s of HTTP 503 was corrupt for two feeds, whose next requests came 18 and 61 s later. That is the [documented schedule](../docs/promises.md#cost) for failures.
   In `unreliable` 403693, 15 s of bad proofs brought a batched feed's version to 7 requests, and it was not requested in the remaining 558 s.
8. **A state can give an old reason.** A peer showed its own HTTP 401 as an `error` 35 s after it, when the provider refused the feed's current fetcher too. On the small side of a split, feeds whose last response was corrupt kept `provider_failed` for up to 195 s, in place of `isolated`.

## Changes to the check after a run

| change | reason |
| --- | --- |
| `GetByHash` of a versionless feed must return the hash, not the version | The check followed an earlier rule. The manual says that the hash alone decides. |
| A page may be `loading` again after a freeze, if `cached` is a later version | The manual says so. |
| A `saved` during a page's hang is undecided; a tab that loses its peer while the tracker is down is not connected | The Worker acknowledges while its page cannot report, and a new peer needs the tracker. |
| A `saved` within 3 s of the crash of a tab that watches the feed is undecided | In `tabs` 369198 two versions had two `held` lines, 1.2 and 2.1 s after such a crash. That browser's IndexedDB files had both contents, so its event went to the crashed tab. |
| `crowd` and `tabs` allow 60 s in `survival`, where the first runs had 25 s, and do not apply `minority_side` | A fault starts every few seconds, so none has 25 s to itself, and a feed can be stale for another reason than the split. The deliveries over 25 s are still counted: 0.6 to 2%. |
| The small side of `crowd` has 12 of 41 peers, not 13 | The promise is for a side of 70%. |
| The sweep requests every third version of a book | All of them exceed one holder's uplink (finding 6). |

## The check of the previous release

It had the same method, was not in the repository, and also covered damaged disks, failing writes and `PaidRequestCount`. **Those have not been repeated.** A build with four planted defects broke all its verdicts.

| commits | values | `get` calls | most requests for a version | result |
| --- | --- | --- | --- | --- |
| f54b4e15, 0e76baa1, 4b74e7ff, 2b24fb50 | 203,341 | 14,958 | 7 | no violation |
| 1e5d9fd5, 5882eba0 | 211,604 | 20,359 | 7 | finding c, and one error of the harness |
| 8180ad49 | 193,966 | 20,760 | 7 | findings a to c |
| eb3322bc, only the case of finding a | 622 | 12 | 2 | no violation |

- a. A `get` without a hash started again when the tabs' leader changed, and could end in `undefined` for a saved version. eb3322bc fixed that. Two calls of 12 and 14 s were finding 1 above.
- b. In 1 of 4,134 cases a restarted peer's first value of a batched feed, marked stale, had been replaced 17 s before its start. The catch-up took a group's due time as proof that no request had been missed. A batched feed now needs a lease or a check from after the start, or a due time that its only group has set with an answer that shows a pause, or waits 20 s (`TestDueTimeOfAGroupDoesNotEndTheCatchUp`).
- c. Changed bytes inside the contents of `held-1.db` dropped those versions without a log record, in 2 of 96 cases. No wrong content was served. The peer now logs their number (`TestVersionsThatFailTheirHashOrChecksumAreLogged`). A page has no log, and drops such a row silently.

It also saw feeds that were over 25 s late, always marked stale: after a halt that used up a version's requests, after failed requests (36 s after an outage of 8 s), and in a small mesh under churn (35 to 82 s).

## Not covered

- Power loss, because SIGKILL keeps the page cache. Damaged storage. Firefox.
- Meshes of over 50 peers, and so first-hop relays and the full size. NAT and TURN. Modified peers. Wrong clocks of clients, and sleep.
- Subscriptions that change while a peer runs. The rule for a first value, except after a lost or old disk.
- Ethereum, streamed oracles, long polls, the `direct` and `shadow` modes, the total cap, and the rotation of keys.
- A seed fixes the feeds and the order of faults, but timing chooses their targets. No run can be replayed.
