# An independent check of the promises under faults

Killing, pausing, cutting off or restarting a peer may cost time, but never a right answer. The [audit](audit.md) tests that on loopback, without streams, the proxy, browsers or damaged disks.
This check covers those. Its provider, network, clients and checker were written from the requirements and the manual, and share no code with the product. They are not in the repository.
All figures are measured on real sockets. **The verdicts are model-labelled.**

## The promises

| promise | stated in | a case fails if |
| --- | --- | --- |
| integrity | [promises](../docs/promises.md#integrity) | a displayed or retrieved content was not published under that feed and version; (epoch, version) or the order of publication falls, per state directory or per tab; the epoch falls on a host, whatever its disk; `Cached` is missing or below the last displayed value after a restart |
| catch-up | the same, and [durability](../docs/promises.md#durability) | a host shows an earlier publication after a start with an old, empty or other peer's disk; a first value had been replaced on some peer before the start; `Get` omits a saved content of its version, or `GetByHash` returns another |
| durability | [promises](../docs/promises.md#durability), [Go](../docs/go.md#state-directory) | `saved` lacks `held` on three devices; a joined caller does not get a saved content from a running holder on its side, within 10 s, or 30 s near a partition; a killed holder, restarted alone, lacks a content that it had reported as held |
| freshness | [promises](../docs/promises.md#freshness), [streams](../docs/sources.md#streams), [proxy](../docs/proxy.md#what-the-signature-says) | a reading is live, or a lease ends, over 5 s after the next publication. There is no allowance for load |
| cost | [promises](../docs/promises.md#cost), [proxy](../docs/proxy.md#what-the-proxy-requests) | the provider sees over 8 requests for a version, or over 1.5 per watched update, with each opening of a stream and each version on it; a receive-only peer or a non-watcher pays; `PaidRequestCount` omits a poll; an instance of the proxy exceeds its cap |
| damaged disks | [Go](../docs/go.md#state-directory) | a start with a damaged file is neither refused nor has all floors; it serves a wrong content; it drops a held version without logging an error |

## Method

Each host has a network namespace, whose packets pass a forwarder with 80 ms of latency, 2% loss, an uplink of 2 Mbit/s and partitions. Native peers use the public Go API. Each Chromium has three tabs that share one peer, and uses the built package.
Clients hash each content themselves, and read every state at each change and every 200 ms. The provider records each publication and request. It identifies the caller by a token in `secrets`, which is not part of the feed id.

The 14 sources have periods, hints or no timing; lagging replicas, reorgs or no versions; batches; order books of 8 or 20 KB; server-sent events, a signed WebSocket and one with pings; and two instances of the proxy.
Popularity follows a Zipf law, one subscription changes per second, and there are 4 `get` calls a second, half of them by hash. At the end up to 800 saved contents of every age are retrieved.

| scenario | peers | faults |
| --- | --- | --- |
| mixed | 12 | the current fetcher or stream holder is killed, stopped, cut off or offline; streams close, stall or build a backlog; the proxies and the tracker are killed or stopped; HTTP 503; splits |
| disks | 8 | one to all peers restart with a kept, empty, old, damaged or other peer's directory |
| overlap | 10 | faults of peers, of the network and of the provider at once, while a third of the feeds halt for 10 to 60 s |
| churn | 12 | one fault every 1.5 s, for 2 to 15 s each |
| tabs | 3, and 2 browsers | the leader or another tab reloads, closes, crashes or freezes; a browser is stopped, cut off, or killed and restarted with a kept, old or empty profile |
| crowd | 38 | faults of fetchers and splits, with enough watchers for second fetchers |
| crash, write failure | 3, without delay or loss | SIGKILL in checkpoints and in recovery; a file size limit that makes appends partial |
| leader | 3, and a browser | the browser is cut off, a tab calls `get`, and the leader reloads 25 s later |
| damage | 1 | 96 starts on a closed or a killed peer's directory: each file with flipped bits, zeroed pages, truncation, appended bytes or deletion |

A build with two print statements showed that `crowd` reaches the mechanisms: 3,581 applied deltas and 52 optional requests in about 3 minutes.

## The checker finds planted violations

- 21 edits of a record, at least one per check, are each reported. Every run with `mixed` repeats that.
- A build of 4b74e7ff with four defects broke all five verdicts in `disks`:

| defect | violations |
| --- | --- |
| the log drops its appends | order 11, floor 157, retrieval 413 |
| a start does not catch up | first value 17, order after an old or empty disk 6 |
| leases of 6 s | live readings 27, leases 10,103 |
| each request is sent four times | versions over the limit 12; 2.46 requests per update |

## Runs

The machine had 32 cores and a load of 30 to 195. The clients' timers were at most 0.43 s late, so load explains none of the delays below.

| commit | scenarios and seeds | values | `get` calls | most requests for a version | result |
| --- | --- | --- | --- | --- | --- |
| f54b4e15 | mixed 9101 (710 s, so with whole windows of 10 minutes), tabs 9102 | 63,662 | 4,775 | 4 | no violation |
| 1e5d9fd5 | damage | | | | finding 3 |
| 0e76baa1 | disks 67229, crowd 67231, write failure 67233 | 88,310 | 7,012 | 4 | no violation |
| 4b74e7ff | overlap 86757 | 21,107 | 1,850 | 7 | no violation |
| 5882eba0 | all, from 52166 | 211,604 | 20,359 | 7 | finding 3, and one error of the harness |
| 2b24fb50, with the print statements | crowd 78129 | 30,262 | 1,321 | 3 | no violation |
| **8180ad49** | all but `leader`, from 13967 | 193,316 | 20,748 | 7 | **findings 1 to 3** |
| 8180ad49 | leader | 650 | 12 | 2 | finding 1, in 12 of 12 calls |
| eb3322bc | leader | 622 | 12 | 2 | no violation |

Three reports were errors of the check, which was corrected. A count of requests was dated when it was printed, not when it was read: 253 against 256, and 258 in the next reading.
A receive-only peer that started with another peer's directory served its versions, and deleting `held-1.db` dropped them without an error; the manual states both.

## Findings

At 8180ad49, integrity, freshness and cost had no violation, and no saved content was lost. Three statements of the manual did not hold:

1. **A `get` without a hash starts again when the tabs' leader changes.** The new peer gets a new time limit, and the contents found so far are dropped. One call of about 2,100 in `tabs` ended in `undefined` for a saved version that its own browser held, and two took 12 and 14 s. `leader` reproduces the first, and passes since eb3322bc. The two slow calls have no scenario of their own.
2. **A first value had been replaced before the peer started,** in 1 of 4,134 cases. A restarted holder subscribed to a batched feed that nobody had watched for 31 s, and showed for 0.17 s, marked stale, a version that had been replaced 17 s before its start.
   That version was the last one of the smaller side of an earlier split. The first guess, an announcement that is newer than the record, is excluded by an invariant.
   The catch-up took a due time after the peer's start as proof that no request had been missed, but a group sets a due time for any record that it is given. A batched feed now needs a lease or a check from after the start, or waits the 20 s.
   The price is that wait for a new tab while a batched feed rests. `TestDueTimeOfAGroupDoesNotEndTheCatchUp` tests the rule; the recorded case itself was not reproduced.
3. **Changed bytes inside the contents of `held-1.db` drop those versions without a log record,** in 2 of 96 cases. No wrong content is served. The peer now logs their number (`TestVersionsThatFailTheirHashOrChecksumAreLogged`). A page has no log, and drops such a row silently.

Feeds that were late by over 25 s were always marked stale, which breaks no promise:

| cause | measured |
| --- | --- |
| A halt uses up a version's requests, together with another fault ([known](../docs/known-issues.md#after-a-pause-or-a-fault-of-the-provider)). | In `overlap`, 55 of 93, 11 of 90 and 37 of 89 subscriptions were still stale 20 s after the last fault. A batched feed then has the `ledgerReason` `allowed`, although its next request is 8 minutes away. |
| Failed requests postpone the next. | After an outage of 8 s, a feed with 38 watchers waited another 36 s, while other feeds had resumed. It had retried after 0.4, 3.4 and 6.3 s. |
| A small mesh takes heavy churn for a split. | In `churn`, almost no peer was joined for about 35 s, with a running tracker and up to 13 links each. In that run one watcher waited 82 s. |

An earlier check of this release left two results untraced. Its records explain them:

- **57 delays over 25 s.** Four were one feed's backoff after an outage of the provider. In the others the peer was not joined, or showed `isolated`, after churn or restarts of many peers, and the feed had few or no requests: the third row above.
- **Six versions that were not saved.** The holders were full. The limit counts a content together with its deflated form, so 48 MiB of barely compressible content reached the 84 MiB for large feeds.

## Not covered

- Power loss: SIGKILL keeps the page cache, so a missing sync is not seen. Damage to a browser's profile, and Firefox.
- Meshes of over 38 peers, and so leaves, first-hop relays and the full size. NAT and TURN. Modified peers. Wrong clocks and sleep.
- Oracles, Ethereum, private and sampled sources, long polls, the `direct` and `shadow` modes, the total cap, and the rotation of keys.
- The cost of a whole 10-minute window, except in one run: the others last about 8 minutes, and are judged as one window. Retention beyond 9.5 minutes.
- The proxy's cap is never reached, so only its planted violation tests that check. `PaidRequestCount` is not compared for streams or tabs.
- Cases that the record cannot decide: a `saved` within 3 s of the stop of a possible holder, and the first value of a lagging provider after a lost disk (U7).
- A seed fixes the kinds of faults only in part, because timing chooses their targets. No run can be replayed.
