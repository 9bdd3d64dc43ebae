# An audit that shares no code with the checker

`internal/check` and the protocol have the same authors and share constants, so one misreading of a promise could pass both. `audit/` was
written from the requirements and the docs, before reading either. Its provider, record and checker are its own.

## Decisions

| question | options | choice |
| --- | --- | --- |
| freshness | compare stale marks with publications; also compare every `LiveUntil` | both. On loopback few updates are late, but every lease is a claim. The smallest margin of a lease was 87 ms |
| a `Get` by a peer that has not joined | excuse it always; only near a tracker outage | the second, because `IsJoined` is the product's own claim |
| callers of `Get` | random; also every peer that resumes | both. Random callers hit the resume fault below only 1 to 3 times in 4,400 calls |
| time to repair lost copies | fail; print | print, because no time is promised |

The first two runs lost their five `fetchmesh peer` processes at start-up: the audit gave them sources without feeds, which the CLI refuses.

## Results

Measured on real loopback sockets, two runs at a time on 8 cores of a busy host.

| commit | seed | `Get` violations | other violations | requests per update | most per version | longest time under 3 holders | versions lost |
| --- | --- | --- | --- | --- | --- | --- | --- |
| bce9a60 | 1 | 2 | only the five CLI exits | 1.18 | 4 | 78 s | 4 |
| bce9a60 | 2 | 1 | only the five CLI exits | 1.17 | 4 | 39 s | 0 |
| af29aa9 | 1 | 2 | 0 | 1.20 | 5 | 16 s | 0 |
| af29aa9 | 2 | 3 | 0 | 1.18 | 4 | 28 s | 0 |
| 2ec6f02 | 1 | 0 | 0 | 1.17 | 4 | 28 s | 0 |
| 2ec6f02 | 3 | 0 | 0 | 1.17 | 4 | 83 s | 7 |
| 6581e42 | 1 | 0 | 0 | 1.16 | 4 | 50 s | 0 |
| 6581e42 | 2 | 0 | 0 | 1.15 | 4 | 10 s | 0 |

- **Resume without a tracker.** A peer that resumed from a 10 s pause while the tracker was down said that it was joined, and its `Get` calls took 10 to 15 s.
  From 2ec6f02 on, such a peer reports that it has not joined, and most relink within a second. I first took the two passing runs for luck
  and added the calls after a resume; the fault did not come back.
- **Slow repair.** At 2ec6f02 a new replica received 4 versions every 3 s, newest first. Seven versions had one holder for 38 s and were lost with it. That keeps
  the promise, which lasts only while a holder runs, but a 10-minute history of a 2 s feed would need about 225 s to be copied.

## Review of four changes to the test side

| change | verdict | evidence |
| --- | --- | --- |
| a probe ends when its tab closes or pauses | correct | the observer still fails a probe that was already over its limit; a test fixes the boundary |
| a holder counts only if it had the version at the probe's start | correct | a tab that stored it later, or opened later, was not a holder throughout. A chain of holders that hand over during one probe excuses it too. Four tests |
| only joined tabs are probed | weaker than "a random counted tab", within "any connected peer" | it trusts the peer's claim, so the report now has `skipped_probes`; see below |
| hidden tabs are not throttled | correct | in Chromium, page timers fired every 1,000 ms and the engine's every 246 ms. No scenario now runs the core's path for throttled timers |

Simulated at 5dce635, with and without the rule on joined tabs:

| scenario | probes drawn | skipped | violations without the rule |
| --- | --- | --- | --- |
| outage, 300 tabs, 430 s | 8,582 | 40 | 19, all on tabs that opened while the tracker was down |
| cold-start, 20 tabs, 90 s | 1,737 | 162 | 0; the slowest took 9.7 s |
| field, 300 tabs, 2 minutes | 2,392 | 5 | 0 |

So the rule hid no fault in these runs, but it is wider than its reason: in a cold start it drops the 9% of probes that come from joining tabs.

## After the last fixes to the core

Commit a2b6dac, `go run ./audit --seed 21` and `--seed 22`, once each and side by side, on a shared 32-core host with a 1-minute load average of 11 to 34.

| seed | violations in 14 checks | requests per update (production, staging) | most per version | `saved`: checked, undecided, versions that lost all holders | time under 3 holders (p50, p99, max) | slowest `Get` |
| --- | --- | --- | --- | --- | --- | --- |
| 21 | 0 | 1.13, 1.00 | 4 | 2,916, 0, 1 | 0, 19,812, 19,822 ms | 7,411 ms |
| 22 | 0 | 1.14, 1.03 | 4 | 2,897, 0, 0 | 0, 4,735, 11,321 ms | 9,751 ms |

The slowest `Get` of seed 22 was 249 ms under the 10 s limit. Failed `Get` calls that the check does not count, for seeds 21 and 22: caller stopped 3 and 0,
no running holder 6 and 0, caller not joined after the tracker's outage 13 and 17.

## After open dials, shortcuts, polls by popularity and packed descriptions

Those changes add no promise, and the audit sees only their effects. The comparison with the requirements and the docs did find older promises that are
checkable and were not checked. The audit now has feeds with reorgs, feeds without versions, a peer that is alone, and five more checks: `version_rule`,
`holder_kind`, `retry_after`, `unreachable` and `declaration`. Their limits were fixed before the first run.

The product was at 89854d3. Each seed ran once, on real loopback sockets, two at a time on 8 cores of a 32-core host with a 1-minute load average of 35 to 82.
Seed 31 used the previous 14 checks and workload, and the others all 19. **Seeds 33 and 34 failed.**

| seed | violations | requests per update (production, staging, lone) | most per version | smallest lease margin | versions that lost all holders | time under 3 holders (p99, max) | slowest `Get` | failed `Get` not counted (stopped, no holder, not joined) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 31 | 0 | 1.13, 1.03 | 4 | 121 ms | 0 | 6,237, 9,772 ms | 6,172 ms | 0, 0, 4 |
| 32 | 0 | 1.15, 1.02, 1.24 | 4 | 116 ms | 20 | 11,618, 18,085 ms | 8,059 ms | 1, 41, 19 |
| 33 | `lease` 166 | 1.15, 1.04, 1.27 | 4 | -229 ms | 2 | 3,110, 22,865 ms | 9,908 ms | 0, 0, 15 |
| 34 | `stale_mark` 6, `lease` 36, `retry_after` 3 | 1.12, 1.05, 1.30 | 4 | -881 ms | 0 | 4,700, 12,651 ms | 8,662 ms | 1, 0, 8 |
| 35 | 0 | 1.15, 1.01, 1.23 | 4 | 120 ms | 0 | 5,547, 12,537 ms | 9,468 ms | 0, 0, 11 |

The causes below are inferred from the records, without reading the core.

- **A lagging first response shows as live for too long (seed 34).** The lone peer's first request for a signed feed, at 2,038 ms, got version 2 from a lagging
  replica with a truthful `as_of` of 636 ms. Version 3 dates from 637 ms, and the peer was live until 6,518 ms, 881 ms past the bound. The docs excuse lag only
  without `as_of`. Probably the provider's clock is estimated from that same `as_of`. The scenario below reproduces it: simulated, seeds 1 to 20 have `unmarked_stale`
  in 5 runs with 1 tab and in 4 with 10 tabs, and in none with `lagging_fraction: 0`.
- **Two fetches of one versionless content extend its lease (seed 33).** Two clients fetched the content of 7,618 ms at 7,971 and 7,986 ms, and each gave it a version.
  All 15 watchers then had a lease 229 ms too long, as if the content had changed between the two fetches. The next four leases were 171, 124, 74 and 36 ms too long.
  The updates came in time, so no reading was late.
- **A second client requests within `Retry-After` (seed 34).** For 3 of 212 responses with status 429, all within one second of the run, another client requested the feed
  433 to 463 ms later. That fits a fallback after an overdue report on the busy host. It breaks the documented backoff, but not the cost promise.
- **Lost versions (seed 32) are within the promise.** The schedule killed two of a feed's three holders at 45 s. One new holder had the versions after 2.8 to 4 s, and no third had
  them when both were killed at 50 s.

```yaml
# fetchmesh sim FILE --tabs 10 --seed 20
warmup: 0s
duration: 30s
tabs: {feeds_per_tab: {median: 1, p99: 1, max: 1}}
feeds:
  groups:
    - {name: blind, count: 1, cadence: irregular, timing: none}
provider: {lagging_fraction: 0.3}
```

### Review of two more changes to the test side

**Sides are compared at every change of partition (89854d3): as strict as the specification.** A violation needs a holder that was on the prober's side throughout, and
one across a partition inside the probe was not. The swarm's `SetSeparation` has the same rule. Six table cases cover it: the two with every holder on the other side fail
on the previous checker, and the four that expect a violation pass on both. The change only removes violations, and a separation of any length excuses the whole probe,
so recovery after a partition is tested only by probes that start after it.

**A description costs 150 B, not 374 B (3c2f949): right for Chromium without TURN, but not an upper bound.** The specification allows a better measurement, and both
real drivers send the output of `sdp.Compact`, so 374 B no longer describes the product. But the test's offer is written by hand, not captured, and it has the shortest ICE credentials
of the three implementations. The figure is computed, and the specification's was measured. Sizes from `sdp.Compact` on that sample, with each implementation's credential lengths:

| candidates | Chromium | Firefox | pion |
| --- | --- | --- | --- |
| host and server-reflexive, IPv4 | 100 B | 112 B | 120 B |
| the same for IPv4 and IPv6 | 146 B | 158 B | 166 B |
| and one IPv4 relay | 157 B | 169 B | 177 B |
| and a third host candidate | 180 B | 192 B | 200 B |

The format still allows 374 B. The change relieved congestion in a cold start ([joining](joining.md)), so those results assume such descriptions; this review did not measure by how much.

## After the fixes to the leases

The product was at 46c270b, and the audit was unchanged. Each seed ran once (`go run ./audit --seed N`), on real loopback sockets, two at a time on 8 cores of a 32-core host
with a 1-minute load average of 47 to 79. The change to the poll gap in 9efb409 came later and is not covered. **Seeds 33, 34 and 37 failed `retry_after`.** The other 18 checks passed in all four runs.

| seed | violations | requests per update (production, staging, lone) | most per version | smallest lease margin | versions that lost all holders | time under 3 holders (p99, max) | slowest `Get` | failed `Get` not counted (stopped, no holder, not joined) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 33 | `retry_after` 2 | 1.16, 1.03, 1.24 | 4 | 120 ms | 0 | 8,655, 9,137 ms | 6,354 ms | 2, 0, 18 |
| 34 | `retry_after` 1 | 1.14, 1.03, 1.27 | 4 | 119 ms | 0 | 6,423, 9,604 ms | 9,605 ms | 0, 0, 5 |
| 36 | 0 | 1.15, 1.04, 1.25 | 3 | 118 ms | 0 | 3,050, 6,642 ms | 6,411 ms | 0, 0, 21 |
| 37 | `retry_after` 3 | 1.16, 1.02, 1.30 | 3 | 122 ms | 0 | 8,837, 17,727 ms | 9,054 ms | 0, 0, 4 |

### A second client still requests within `Retry-After`

After 6 of 799 responses with status 429 and `Retry-After: 2`, another client requested the feed too early. No client ignored a 429 that it had received itself.

| seed | feed | 429 at | client, next client | delay |
| --- | --- | --- | --- | --- |
| 33 | `signed-hint/1` | 147,671 ms | 76, 51 | 1,534 ms |
| 33 | `signed-hint/1` | 149,206 ms | 51, 76 | 1,327 ms |
| 34 | `signed-5s/2` | 151,377 ms | 27, 75 | 1,746 ms |
| 37 | `unsigned-5s/4` | 147,947 ms | 21, 30 | 1,261 ms |
| 37 | `unsigned-5s/4` | 149,208 ms | 30, 31 | 1,029 ms |
| 37 | `unsigned-2s/4` | 151,569 ms | 30, 18 | 714 ms |

All six early requests came 1 to 5.2 s after three paused clients resumed at 148 s, with the tracker down. The delays are longer than the 433 to 463 ms of the previous audit, so the cause may differ.
A guess from the records, without reading the core: the feed's root changes, and the backoff does not reach every member. The schedule throttles only during the tracker's outage, so it cannot separate
these conditions. This breaks the documented backoff of the whole feed, but none of the four promises.

### What the runs show about the two lease faults

A seed does not fix the timing of processes, and **neither original trigger recurred**, so the passing `lease` checks alone do not confirm the fixes.

- **Lagging first response: fixed in the simulated reproduction.** The lone peer's first response in seed 34 lagged by only 22 ms this time, against 1.4 s before. The scenario above, with seeds 1 to 20, gives
  the figures below. In both commits most of these runs exit with status 1; at 46c270b all 35 that do are over 1.5 requests per update, with 30% of responses lagging and few updates in 30 s.
- **Two fetches of one content: not confirmed.** No two clients fetched one content of a versionless or reorg feed within 100 ms in these four runs. The failed record of seed 33 has one such pair.

| commit | runs with `unmarked_stale` (1 tab, 10 tabs) | median share of time stale (1 tab, 10 tabs) |
| --- | --- | --- |
| 89854d3 | 5 of 20, 4 of 20 | 10%, 5% |
| 46c270b | 0 of 20, 0 of 20 | 31%, 21% |

[Leases](leases.md) reports one late mark in 1,200 such runs.

### Review of the connection limit test

**Recording the errors of every mesh (0f9ce3b): slightly less strict.** The limits and the assertions are unchanged, and the test still fails if no mesh reports the constructor's error.
The race that it removes is real: `refusalCount` covers the page, but the errors came from one mesh. However, a refusal of the leftover mesh of `cycleConnections` now satisfies both the wait and the assertion,
while recovery is checked only on the page's main mesh. In such a run the main mesh may never have been refused, and the subtest passes without testing recovery; before, that run failed.
In three runs of a copy that labelled each error's mesh, the only refusal was the main mesh's, so all three did test recovery. Closing the leftover mesh before the second subtest would remove the race and keep the previous strictness.

## After the change to the poll gap

The product was at 4c144c1, which includes 9efb409, and the audit was unchanged. Each seed ran once (`go run ./audit --seed N`), on real loopback sockets, both at once on 8 cores of a 32-core host
with a 1-minute load average of 35 to 47. **All 19 checks passed in both runs.** The audit sees only the poll gap's effects on the promises, so it does not show that the changed branch ran.

| seed | violations | requests per update (production, staging, lone) | most per version | smallest lease margin | versions that lost all holders | time under 3 holders (p99, max) | slowest `Get` | failed `Get` not counted (stopped, no holder, not joined) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 38 | 0 | 1.16, 1.02, 1.24 | 4 | 119 ms | 0 | 5,114, 9,847 ms | 9,853 ms | 3, 0, 8 |
| 39 | 0 | 1.17, 1.03, 1.26 | 4 | 120 ms | 0 | 4,633, 10,184 ms | 9,965 ms | 0, 0, 20 |

- **The early request within `Retry-After` is documented, not fixed.** None of the 378 responses with status 429 was followed by one, but the core was not changed for it: its only change since the failed runs is 9efb409.
  [Protocol](../docs/protocol.md) now states that a request can come before `Retry-After` while a feed's root changes. The audit has not confirmed that cause. `retry_after` has no such exception, failed in 4 of the 8 earlier runs that had it, and can fail again.
- **The slowest `Get` is not a margin to the 10 s limit.** The figure covers only calls that succeeded within 10 s. In both runs it comes from a client that started during the tracker's outage and had not joined. The 28 calls
  under "not joined" came from such clients too, and succeeded after 10.3 to 22.6 s. The slowest successful call of any other client took 2,251 ms in seed 38, and 7,009 ms in seed 39, where the caller was paused for 7 s.

### Second review of the connection limit test

**Closing the leftover mesh (52a0f2b): as strict as before 0f9ce3b.** This review read the code and did not run the test. Against the parent of 0f9ce3b, the only change in behavior is that the second subtest closes the last mesh of
`cycleConnections` before the constructor starts to throw. Errors again come only from the page's main mesh, whose recovery is checked, so the subtest fails unless that mesh reports the constructor's error. The limits and the assertions are unchanged.
The loop cannot create another mesh afterwards, because it continues only on `joined`, and ends once 600 connections are closed.

## After the longer poll gap for popular feeds

The product was at 003d104, which includes 69d5afd, and the audit was unchanged. Each seed ran once (`go run ./audit --seed N`), on real loopback sockets, both at once on 8 cores of a 32-core host
with a 1-minute load average of 26 to 49. **Seed 41 failed `retry_after`.** It passed the other 18 checks, and seed 40 passed all 19. The audit has no partition and only 44 peers in its largest namespace, so it does not show that the changed branch ran.

| seed | violations | requests per update (production, staging, lone) | most per version | smallest lease margin | versions that lost all holders | time under 3 holders (p99, max) | slowest `Get` | failed `Get` not counted (stopped, no holder, not joined) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40 | 0 | 1.16, 1.04, 1.26 | 3 | 118 ms | 0 | 3,490, 7,539 ms | 8,154 ms | 0, 0, 11 |
| 41 | `retry_after` 3 | 1.13, 1.03, 1.24 | 4 | 121 ms | 1 | 3,319, 9,380 ms | 9,860 ms | 0, 0, 15 |

After 3 of the 371 checked responses with status 429 and `Retry-After: 2`, another client requested the feed too early:

| seed | feed | 429 at | client, next client | delay |
| --- | --- | --- | --- | --- |
| 41 | `signed-5s/2` | 150,865 ms | 76, 79 | 882 ms |
| 41 | `unsigned-hint/1` | 150,967 ms | 4, 43 | 435 ms |
| 41 | `signed-2s/3` | 152,322 ms | 39, 57 | 435 ms |

- **The early requests match those of seeds 33, 34 and 37, which predate 69d5afd.** They came 3.4 to 4.8 s after three paused clients resumed at 148 s, with the tracker down. That fits the limit stated in
  [Protocol](../docs/protocol.md), but the audit still has not confirmed the cause. `retry_after` has now failed in 5 of the 12 runs that had it.
- **The version that lost all holders was not yet saved.** Both holders of version 24 of `signed-hint/4` were killed at 140 s. Three other clients held it by 149.4 s, it was first reported saved at 151.2 s,
  and both `Get` calls for it succeeded. The figure also counts losses before the first `saved`.

## After prompt founding and the resumed root's backoff

The product was at 0141233, which includes 3e8405e, and the audit was unchanged. Each seed ran once (`GOMAXPROCS=4 go run ./audit --seed N`), on real loopback sockets, two at a time on a 32-core host
with a 1-minute load average of 40 to 70. **Seed 42 failed `retry_after`, and seed 44 failed `retrieval`.** Each passed the other 18 checks, and seeds 43 and 45 passed all 19.

| seed | violations | requests per update (production, staging, lone) | most per version | smallest lease margin | versions that lost all holders | time under 3 holders (p99, max) | slowest `Get` within 10 s | failed `Get` not counted (stopped, no holder, not joined) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 42 | `retry_after` 2 | 1.15, 1.03, 1.23 | 4 | 121 ms | 0 | 5,177, 13,145 ms | 9,707 ms | 0, 0, 8 |
| 43 | 0 | 1.14, 1.02, 1.28 | 4 | 117 ms | 0 | 22,808, 28,801 ms | 7,856 ms | 0, 0, 18 |
| 44 | `retrieval` 3 | 1.16, 1.03, 1.24 | 4 | 122 ms | 0 | 6,553, 14,239 ms | 8,565 ms | 0, 0, 6 |
| 45 | 0 | 1.16, 1.04, 1.25 | 4 | 119 ms | 0 | 8,897, 16,702 ms | 9,806 ms | 0, 0, 28 |

The causes below are inferred from the records, without reading the core.

### A request still comes within `Retry-After` (seed 42)

After 2 of the 777 responses with status 429 and `Retry-After: 2`, another client requested the feed too early:

| feed | 429 at | next request at | client, next client | delay |
| --- | --- | --- | --- | --- |
| `reorg/0` | 150,573 ms | 151,308 ms | 60, 45 | 734 ms |
| `unsigned-2s/0` | 150,900 ms | 151,335 ms | 60, 31 | 436 ms |

- **Clients 60, 45 and 31 were never paused.** Clients 37, 42 and 58 were paused from 138.0 to 148.0 s, with the tracker down.
- **Client 58 was probably the root of both feeds.** It reported their `saved` events before its pause, client 54 did during it, and 58 did again at 149,407 ms. The 429s of these feeds at 148.5 s were obeyed.
  The two that were not came after 58 was back, so a backoff that it adopted on resuming would not include them. That fits two roots at once, the limit that [Protocol](../docs/protocol.md) states, but the record does not name roots.
- **The change does not remove the failure, and these runs do not show that it is rarer:** 1 of 4 runs against 5 of 12. Every run had the conditions for it: 6, 1, 2 and 4 feeds whose `saved` events had come from a paused client got a 429 between 146 and 153 s.

### A resumed peer said that it was joined, and `Get` took 14.4 s (seed 44)

Client 51 was paused from 138.0 to 148.0 s, with the tracker down from 135 to 158 s. Its `IsJoined` was false at 148,003 ms, true at 148,504 and 149,027 ms, and false from 150,001 ms until it joined at 161,921 ms.
Its three `Get` calls at 148,504 ms returned the right content after 14,359 to 14,362 ms, although 3, 4 and 6 holders ran throughout.

- **This breaks the 10 s of the durability promise,** which calls a peer connected while its statistics say so. The docs have no exception for a peer that loses the mesh during a call. No data was lost.
- **It resembles "Resume without a tracker" above, and is the first `retrieval` failure recorded since 2ec6f02.** Of the 39 clients that resumed at 148 s in the 13 runs of seeds 31 to 41, 2 were not joined at 160 s. Here 3 of 12 were not:
  client 51, and two in seed 45. Only client 51 claimed to be joined in between; eight calls in seed 45 took 11.9 to 21.2 s and count under "not joined". These numbers cannot attribute the failure to 3e8405e, to db46be9 or to the load.

### What the runs do not check

**They do not test prompt founding.** In every run the production mesh existed by 0.5 s, before a receive-only client started, and the other namespaces have no such client. No check limits the time to join.

These statements of the requirements and the docs have no check, and are also missing from the list of unchecked promises in [the audit's README](../audit/README.md):

| statement | what the audit covers |
| --- | --- |
| Every update reaches every watcher; joined peers keep working while the tracker is down | A stale mark satisfies the freshness checks, and `recovery` requires a live value only in the last 25 s |
| Resumed tabs show `tracker_unreachable` and do not pay while the tracker is down ([deployment](../docs/deployment.md)) | `unreachable` covers only new clients. The sentence does not hold for a paused native peer that relinks: five of them sent six requests for public feeds during the outage |
| Only the main mesh pays; a peer loses that state after a pause of 5 s | Only the total cost, and clients that start during the outage |
| A receive-only peer neither founds a mesh nor routes | Only that it neither pays nor holds |
| A restored value shows as stale | `restore` requires a value, and `stale_mark` a mark only once it is over 5 s out of date |
| Sources that differ in timing, trust or `provider` do not share a feed; several trackers are used at once | All clients declare the same sources and one tracker |
| The tracker sees no feed names or content | Its traffic is not recorded |
| HTTP 418 throttles; 401 shows `error`; content that fails `Parse` or `Validate` is not shared; `Get` ends after 30 s; a locked or failing state directory gives an error | The workload has no such case |

## After the changes to resuming

The product was at fbd47dc, and the audit was unchanged. Each seed ran once (`GOMAXPROCS=4 go run ./audit --seed N`), on real loopback sockets, three at a time on a 32-core host
with a 1-minute load average of 51 to 96. **Seed 49 failed `retry_after`.** It passed the other 18 checks, and the other five seeds passed all 19. The README now lists the unchecked statements of the previous section.

| seed | violations | requests per update (production, staging, lone) | most per version | smallest lease margin | versions that lost all holders | time under 3 holders (p99, max) | slowest `Get` within 10 s | failed `Get` not counted (stopped, no holder, not joined) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 42 | 0 | 1.15, 1.05, 1.22 | 4 | 118 ms | 1 | 5,672, 7,212 ms | 9,804 ms | 0, 0, 13 |
| 44 | 0 | 1.15, 1.03, 1.26 | 4 | 116 ms | 0 | 3,742, 8,062 ms | 8,355 ms | 0, 0, 13 |
| 46 | 0 | 1.15, 1.03, 1.27 | 4 | 116 ms | 0 | 6,155, 7,737 ms | 8,806 ms | 0, 0, 3 |
| 47 | 0 | 1.16, 1.02, 1.24 | 4 | 122 ms | 0 | 5,438, 11,666 ms | 7,713 ms | 0, 0, 9 |
| 48 | 0 | 1.14, 1.02, 1.25 | 4 | 119 ms | 0 | 3,999, 8,182 ms | 9,108 ms | 0, 0, 12 |
| 49 | `retry_after` 1 | 1.16, 1.05, 1.26 | 3 | 119 ms | 0 | 5,920, 9,197 ms | 9,504 ms | 4, 0, 17 |

A seed does not fix the timing of processes or the victims of a pause, so the passes of seeds 42 and 44 do not replay their failures. Every uncounted `Get` came from a client that started during the tracker's outage.
In seed 42 all three holders of one version were killed at 60.0 s, and another client held it at 61.5 s.

### A request still comes within `Retry-After` (seed 49)

This followed 1 of the 1,177 responses with status 429. Client 19 got one for `signed-2s/2` at 155,541 ms, and client 40 requested the feed at 156,306 ms, 765 ms later. Neither was ever paused.
Clients 27, 49 and 65 were paused from 138.0 to 148.0 s, with the tracker down. The cause is inferred from the records, without reading the core.

- **The feed probably had two roots again.** Client 65 reported its `saved` events before the pause, client 59 during it, and 65 again from 150,033 ms. **Both reported version 80 saved at 151,743 ms.**
  In these six runs and the previous four, two clients reported a new version within 250 ms of each other between 148 and 160 s only here and, for a feed that did not fail, in the earlier run of seed 42. No version was fetched from 151.8 to 163 s, so the record does not show how long that lasted.
- **The limits in [resume.md](resume.md) do not explain it.** No client was killed between 140.1 and 172 s, and there was no partition. The record cannot show whether client 19's report reached the holders.
- **These runs do not show that the failure is rarer:** 1 of 6 runs against 6 of 16. In each, 1 to 3 feeds whose `saved` events had come from a paused client got a 429 between 146 and 153 s.

### Resumed clients did no worse

The time to join runs from SIGCONT to the first sample of `IsJoined` after which it stays true. Samples are 1 s apart, so it can be up to 1 s too long. `Get` covers the calls in the first second. "Before" is seeds 42 to 45 at 0141233.

| pause | clients (before, now) | time to join before (median, max) | time to join now (median, max) | slowest `Get` (before, now) |
| --- | --- | --- | --- | --- |
| 3 s | 18, 28 | 0.0, 0.0 s | 0.0, 0.9 s | 0.3, 0.7 s |
| 7 s | 20, 30 | 0.5, 1.1 s | 0.6, 1.1 s | 1.0, 1.0 s |
| 10 s, tracker down | 12, 18 | 1.0, 20.1 s | 0.6, 1.9 s | 21.2, 2.0 s |
| 20 s | 18, 27 | 2.0, 3.0 s | 1.1, 3.0 s | 2.3, 2.2 s |

- **The `retrieval` failure did not recur, which does not confirm the fix.** All 18 clients that resumed with the tracker down rejoined without it, and none reported joined and then not joined. In the 17 runs of seeds 31 to 45, 5 of 51 needed over 10 s;
  at that rate, 18 clients have none about one time in six. The case of seed 44, a resumed client that cannot relink, did not arise.
- **A resumed root returns later.** Its first `saved` event came 1.9 to 2.2 s after the resume in every run, against 0.07 to 1.1 s in the three earlier runs in which it relinked. That fits the rebuilding of its table.
- **`IsJoined` can still be true just after a resume.** After the 20 s pause, 3 of 27 clients reported it within 9 ms, reported `isolated` at most 12 ms later, and joined after 1.1 to 2.1 s. Seeds 36 and 39 have such a sample too. The audit's calls start at 0.5 s and miss that interval.

## After the report to the round's root

The product was at 56cc6ef, and the audit was unchanged. Each seed ran once (`GOMAXPROCS=4 go run ./audit --seed N`), on real loopback sockets, three at a time on a 32-core host
with a 1-minute load average of 62 to 103. **All 19 checks passed in all six runs.**

| seed | violations | requests per update (production, staging, lone) | most per version | smallest lease margin | versions that lost all holders | time under 3 holders (p99, max) | slowest `Get` within 10 s | failed `Get` not counted (stopped, no holder, not joined) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 49 | 0 | 1.16, 1.04, 1.28 | 4 | 122 ms | 0 | 5,973, 13,028 ms | 9,202 ms | 0, 0, 11 |
| 50 | 0 | 1.14, 1.04, 1.25 | 4 | 120 ms | 0 | 9,742, 17,085 ms | 9,502 ms | 0, 0, 22 |
| 51 | 0 | 1.15, 1.05, 1.24 | 4 | 118 ms | 0 | 6,259, 11,425 ms | 9,112 ms | 0, 0, 14 |
| 52 | 0 | 1.15, 1.03, 1.30 | 4 | 117 ms | 0 | 6,214, 15,467 ms | 9,610 ms | 0, 3, 6 |
| 53 | 0 | 1.16, 1.02, 1.28 | 4 | 120 ms | 29 | 20,678, 37,483 ms | 8,855 ms | 0, 12, 17 |
| 54 | 0 | 1.16, 1.04, 1.27 | 4 | 119 ms | 1 | 3,975, 19,657 ms | 9,704 ms | 0, 0, 21 |

- **No request came within `Retry-After`, which does not confirm the fix.** The runs had 1,161 responses with status 429. At the previous rate of 1 failed run in 6, six runs pass one time in three.
  Eight feeds whose `saved` events had come from a paused client that relinked got a 429 between 146 and 153 s, and no two clients reported one version saved within 250 ms between 148 and 160 s.
  Seeds 49 and 51 had no such feed, so seed 49 did not replay its failure.
- **Four of the 18 clients that resumed with the tracker down did not rejoin without it,** against 0 of 18 in the previous section and 5 of 51 before that; these counts do not establish a change. They were 57 in seed 50, 79 in seed 51, and 55 and 67 in seed 54,
  and joined 11.5 to 18.3 s after the resume. Until the tracker returned they reported that they were not joined, sent no request and ended with `tracker_unreachable`. That is the case of seed 44, now without a false `IsJoined`.
  Their 25 late `Get` calls succeeded after 10.1 to 19.0 s. The other 66 under "not joined" came from clients that started during the outage.
- **Seed 53 lost 28 saved versions of `unsigned-5s/3`.** The kill at 178.0 s targeted a version of another feed, and its victims 27, 77 and 81 were also all the holders of these versions. None of the 12 `Get` calls for them succeeded.
  The promise ends with the last holder, so this is no violation. The 29th version, and the one in seed 54, lost their holders before they were saved, and were held again within 3 s.
- **Repair took up to 37 s.** In seed 53, 13 versions of `signed-2s/0` had under three holders for over 25 s after the kill at 140 s. No time is promised, and the cause was not traced.
- **The three calls under "no holder" in seed 52** came while all three holders were paused, from 75 to 95 s. Two succeeded by 97.2 s, and the third caller was killed.

The runs show no regression in the checked promises from the other changes, but not that those changes work. No client forges or withholds results, no link has a bandwidth limit, a `Get`'s retries are not recorded,
and the tracker never counts over 100 tabs. The README lists these as not checked.

## After the report on rejoining

The product was at 27bc521, which includes 6d6bc0c, and the audit was unchanged. Each seed ran once (`GOMAXPROCS=4 go run ./audit --seed N`), on real loopback sockets, three at a time on a 32-core host
with a 1-minute load average of 54 to 103. **All 19 checks passed in all three runs.**

| seed | violations | requests per update (production, staging, lone) | most per version | smallest lease margin | versions that lost all holders | time under 3 holders (p99, max) | slowest `Get` within 10 s | failed `Get` not counted (stopped, no holder, not joined) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 55 | 0 | 1.15, 1.01, 1.21 | 4 | 118 ms | 3 | 9,232, 9,986 ms | 9,304 ms | 0, 5, 10 |
| 56 | 0 | 1.16, 1.02, 1.23 | 4 | 120 ms | 0 | 9,917, 15,587 ms | 9,974 ms | 0, 0, 7 |
| 57 | 0 | 1.16, 1.04, 1.24 | 4 | 115 ms | 0 | 6,907, 10,667 ms | 9,711 ms | 1, 0, 16 |

- **Seed 55 lost three saved versions.** The kill at 45.0 s targeted another feed, and its victims 22, 54 and 57 were all their holders. Five `Get` calls for them failed. The promise ends with the last holder, so this is no violation.
- **The runs do not confirm the fix.** Reports are not observable, and no fault aims to pause all holders of a version. The README now lists this as not checked.

## Review of `saved_fraction` after the end (889369f)

**Verdict: the old figure was biased but not wrong by its definition, and the replacement is less strict.** It should not replace the old one as it stands. Until it is narrowed, results should also give `saved_by_end_fraction`.

Simulated with `--tabs 300 --duration 30s --seed 1`, at 8b345cc (old) and 889369f (new). A version's age is the time from its first fetch to `measure_end`. The last column is a copy of 889369f whose provider ignores requests after the end.

| scenario | old | new | saves after the end | of age over 1 s, over 5 s | new, without later requests |
| --- | --- | --- | --- | --- | --- |
| `peak` | 0.9877 | 0.9998 | 53 | 0, 0 | 0.9998 |
| `field` | 0.9844 | 0.9998 | 102 | 6, 0 | 0.9997 |
| `misbehave` | 0.9601 | 0.9745 | 63 | 18, 13 | 0.9741 |
| 60% loss on all links from 20 s until the end | 0.8189 | 0.9542 | 540 | 494, 211 | 0.9384 |
| the same loss, continuing after the end | 0.8189 | 0.8267 | 31 | 31, 27 | not run |
| defaults with 2 tabs | 0 | 0 | 0 | 0, 0 | not run |

| question | answer |
| --- | --- |
| Was the old figure wrong? | Not by "share of fetched versions reported saved", which gives no time after the run, whereas the definition of latency does treat the run's end. The bias is real: in `peak` all 53 versions were at most 0.62 s old. Correcting it is reasonable, but changes the definition |
| Is the new one as strict? | No. `ObserveAfterEnd` accepts any unsaved version, not only one on its way to the holders; in `misbehave` one was 15.4 s old. A fault that ends with the run gives 5 s of recovery, and the provider still answers, without those requests being counted. The fourth and fifth rows have the same measured period and differ by 0.13 |
| Can it excuse a version that is never saved? | No: each needs a `saved` event, and the denominator is unchanged. It can count one that the measured run had failed to save: in `misbehave`, every tab that had fetched version 13 of feed 513 had closed, and it was saved 4.5 s after the end |
| Can it excuse a false save? | No. Removing one of three holders from a `saved` line after `measure_end` gave `false_saved` 1 and `promises_held` false. No probe tests the retrieval of these versions |
| Can it change another key? | Yes. `save_ms` and `unsaved_versions` follow the new saves (`save_ms.p99` of `misbehave`: 9,399 to 10,863), and `false_saved` can rise. **`event_counts.crash_holders` counts crashes after the end,** which is a bug: with that event at 29,940 ms and `feed_fraction: 1` it went from 0 to 2, with seeds 1 and 2. No other key differed in 12 pairs of runs, and `saved_by_end_fraction` always equalled the old figure |
| Do `sim --trace` and `check` agree? | Yes, in all 12 runs, on the save keys, cost, latency and violations. The old trace is a prefix of the new one, and only `saved` lines follow. They differ on `skipped_probes`, `publish_to_fetched_ms`, `fetched_to_display_ms` and the worst decile per class and interval, as they did before in the two runs compared |

A replacement as strict would accept a save after the end only within a fixed time of that version's fetch and only if it was not fetched again, keep the faults of the last moment active, and stop the controller at the end.
The 53 versions of `peak` are recent enough for that. `swarm` and `cluster` keep the old rule, so the key now has two meanings. The full-size runs were not repeated.

Two statements in the docs do not hold. [Performance](../docs/performance.md) still says that versions fetched in the last half second count as unsaved.
[Promises](../docs/promises.md) says that phones are not holders, but a run in which every tab had `mobile: true` saved 98% of its versions, before this commit too.

## Review of the narrowed `saved_fraction` (a4add37)

**Verdict: the earlier counterexamples are fixed, but the figure is not yet as strict: a fault that ends less than 2 s before the end still helps saves after it.**
`awaitPendingSaves` stops only for `event.End >= MeasureEnd`. In a copy with `event.End > MeasureEnd-check.SaveTimeout`, the partition and pause below gave the old figure and `peak` kept 0.9998.
With that condition, every version accepted after the end was fetched after the last event ended, and the three conditions are met. No file in `scenarios/` has an event that ends in those 2 s at its own duration, so their figures are not affected.

Simulated with `--tabs 300 --duration 30s --seed 1`, at 8b345cc (old) and a4add37 (new). The last column is a copy that runs past the end with the fault still active.

| scenario | old | new | saves after the end | fault continuing |
| --- | --- | --- | --- | --- |
| 60% loss from 20 s, until the end or beyond it | 0.7869 | 0.7869 | 0 | not run |
| the same loss, until 1 ms before the end | 0.7869 | 0.7872 | 1 | not run |
| `crash_holders` at 29,940 ms (its count stays 0) | 0.9877 | 0.9877 | 0 | |
| `misbehave` | 0.9601 | 0.9601 | 0 | not run |
| `peak` | 0.9877 | 0.9998 | 53 | |
| `field` | 0.9844 | 0.9989 | 96 | |
| partition into halves from 28.2 s, until 1 ms before the end | 0.9516 | **0.9823** | 135 | 0.9759 |
| half the tabs paused from 28.5 s, until 1 ms before the end | 0.9657 | **0.9861** | 88 | 0.9787 |

| question | answer |
| --- | --- |
| Can it count a version that the measured run had failed to save? | Yes, if it was fetched in the last 2 s. A partition that ends 1 ms later has the same measured trace and gives 0.9516; 28 of the 135 saves are gained from its ending. Every accepted save came within 2 s of the fetch, and none was of a version whose fetchers had all closed. In edited traces, `check` rejected a later save and one after another request, and reported `false_saved` for one with two holders |
| Does another key change? | No. In 12 pairs of runs only `saved_fraction`, `save_ms` and `unsaved_versions` differed, and `saved_by_end_fraction` always equalled the old figure |
| Do `sim --trace` and `check` agree? | Yes, in all 12 runs, apart from the keys named in the previous section. The old trace is a prefix of the new one, and only `saved` lines follow. `check` relies on `sim` for the rules on events and repeated requests, because the trace omits requests after the end |

The commit adds no test of the rule on events. Any `crash_holders` event, however early, also keeps the old figure, which [Simulator](../docs/simulator.md) does not say,
and [Performance](../docs/performance.md) still says that versions fetched in the last half second count as unsaved. The full-size runs were not repeated.

## After the limit of 8 turns for one version

The product was at c02bc94, and the audit was unchanged. Each seed ran once (`GOMAXPROCS=4 go run ./audit --seed N`), on real loopback sockets, three at a time on a 32-core host
with a 1-minute load average of 53 to 81. **All 19 checks passed in all three runs.**

| seed | violations | requests per update (production, staging, lone) | most per version | smallest lease margin | versions that lost all holders | time under 3 holders (p99, max) | slowest `Get` within 10 s | failed `Get` not counted (stopped, no holder, not joined) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 58 | 0 | 1.16, 1.03, 1.20 | 4 | 118 ms | 0 | 2,797, 22,324 ms | 9,553 ms | 0, 1, 8 |
| 59 | 0 | 1.16, 1.03, 1.25 | 6 | 116 ms | 3 | 8,650, 9,610 ms | 3,906 ms | 0, 0, 15 |
| 60 | 0 | 1.14, 1.03, 1.29 | 4 | 122 ms | 19 | 8,418, 14,528 ms | 9,712 ms | 4, 5, 11 |

- **The runs do not confirm the limit.** No public version was fetched more than 6 times, no fault aims to kill successive fetchers of one version, and turns are not recorded.
  They show no regression in the checked promises, but not that a feed resumes after 8 turns, nor what happens when the root changes and loses its count.
- **Seed 59 fetched version 9 of `signed-none/0` 6 times,** against at most 4 for any version in seeds 55 to 57. Four of the requests came between 48.67 and 49.38 s, three of them from client 38, and one response was corrupt. The cause was not traced.
- **Seeds 59 and 60 lost saved versions.** In seed 59 the kill at 178.0 s took all three holders of 3 versions of `reorg/0`. In seed 60 the kills at 176.0 and 178.0 s took those of 18 versions of `signed-2s/2`, of which only the last was held again;
  three `Get` calls for them failed and two were pending at the end. The 19th version lost its holder before it was saved. The promise ends with the last holder, so this is no violation.
- **The other uncounted calls.** In seed 58 one took 11.1 s while both remaining holders were paused, and in seed 60 four had a caller that was killed. The 34 under "not joined" succeeded after 10.0 to 23.8 s:
  31 came from clients that started during the tracker's outage, and 3 from client 68 of seed 59, which resumed during it.

## Review of the rule on recent events (b8eac4e)

**Verdict: it makes the change that the previous review asked for.** `awaitPendingSaves` now stops for `event.End > MeasureEnd-check.SaveTimeout`, the condition tried in that review, and no other product code changes.
[Simulator](../docs/simulator.md) now states this rule and the one for `crash_holders`. The new `TestSavesAfterTheEndCountOnlyWithoutARecentEvent` passes at c02bc94,
and with the old condition restored it fails on the partition that ends 1 ms before the end (0.9246 against 0.8564). The review's scenarios and the full-size runs were not repeated.

[Performance](../docs/performance.md) still says that versions fetched in the last half second count as unsaved. That holds for the older commits whose figures it gives, but no longer for `sim` in general.

## After the routing around false roots, replaying relays and phones

The product was at 415be01, and the audit was unchanged. Each seed ran once (`GOMAXPROCS=4 go run ./audit --seed N`), on real loopback sockets, three at a time on a 32-core host
with a 1-minute load average of 26 to 97. **All 19 checks passed in all six runs.**

| seed | violations | requests per update (production, staging, lone) | most per version | smallest lease margin | versions that lost all holders | time under 3 holders (p99, max) | slowest `Get` within 10 s | failed `Get` not counted (stopped, no holder, not joined) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 61 | 0 | 1.15, 1.02, 1.22 | 4 | 119 ms | 0 | 9,877, 11,556 ms | 8,854 ms | 7, 0, 14 |
| 62 | 0 | 1.16, 1.05, 1.21 | 4 | 121 ms | 36 | 12,015, 19,396 ms | 9,766 ms | 0, 8, 9 |
| 63 | 0 | 1.16, 1.04, 1.24 | 5 | 120 ms | 6 | 3,209, 5,709 ms | 9,603 ms | 0, 10, 16 |
| 64 | 0 | 1.15, 1.00, 1.32 | 4 | 119 ms | 11 | 10,188, 17,278 ms | 9,705 ms | 1, 14, 17 |
| 65 | 0 | 1.17, 1.04, 1.24 | 3 | 114 ms | 0 | 8,359, 9,533 ms | 9,609 ms | 0, 0, 9 |
| 66 | 0 | 1.16, 1.03, 1.22 | 4 | 118 ms | 0 | 5,022, 9,177 ms | 8,204 ms | 0, 0, 7 |

- **The runs do not confirm the five changes.** No client is a phone or replaces a record, no fault prevents a direct link, and retries and parents are not recorded. The README lists these as not checked.
- **Three seeds lost saved versions.** One kill took all holders of 35 versions in seed 62 (at 178 s; the 36th lost its holder before it was saved) and of 6 in seed 63 (55 s). In seed 64 the kills at 45 and 50 s took those of 11, of which 4 were held again.
  Of the 32 `Get` calls without a holder, 28 failed and 4 were pending at the end. The promise ends with the last holder, so this is no violation.
- **The 72 calls under "not joined"** succeeded after 10.2 to 30.8 s: 66 came from clients that started during the tracker's outage, and 6 from client 78 of seed 63, which resumed during it.
- **4ec061a and 415be01 are compatible.** In one run of 90 s, four `fetchmesh peer` processes of each build, one of them receive-only, shared 88 versions of 6 signed and `trustPeers` feeds for 88 requests, with no gap or rejected record.
  Each receive-only peer displayed 48 versions that the old build fetched and 35 that the new one did. The new build restored all values from old state directories, after SIGTERM and after SIGKILL, and the old build from a new one. No peer was a phone.

**The review of the core found two regressions and a duplicate reply.** They were measured in the core's test network (virtual time, 80 ms one way, no bandwidth limit, one random seed), with 2% loss in the first three rows and none in the others.

| case | 4ec061a | 415be01 | cause |
| --- | --- | --- | --- |
| versions saved in 5 minutes: 6 tabs, 100 KB every 2 s, a relayed link from the root to one replica | 147 of 150 | **0 of 150** | `relayedLinkWindow` allows under 50 KB/s at a round trip of 320 ms, and the replica stays behind. At 60 KB both builds keep up. In 1-minute runs, raising the constant restored the old figures |
| phones that step down, and that leave the leaf role again, in 5 minutes: 3 phones, then 7 other tabs | 0, 0 | **16, 13** | the first clause of `isRedundantRouter` ignores the peer-count estimate, but a leaf builds its table again when that is under 6 |
| the same with 20 phones, then 6 other tabs | 3, 0 | **19, 20** | with 8 other tabs, as in the commit's test, no phone returns |
| replies from the router at which a restarted `Get` ends, if it holds the version | no restart | 2 | `answerFirstGet` ignores `excluded`, so it answers and `handleGet` answers again |
| `Get` packets in 30 s for a version that no tab holds, 100 tabs | 350 | 598 | the second router repeats the root's requests; a cost of the change, not a defect |

**`TestGetFindsAFormerHolderThatTheRootDoesNotKnow` has the same setup, timeout and assertion after its move, but no longer isolates the requests to neighbors.** With `sweepCount = 0` it fails at 4ec061a.
At 415be01 it passes, in its old text too, and fails only if `restartGet` is also removed. `TestGetFindsAFormerHolderThatIsALeaf` still fails with `sweepCount = 0`.

## After the fixes to relayed links, phone roles and the duplicate reply

The product was at 17518ab, and the audit was unchanged. Each seed ran once (`GOMAXPROCS=4 go run ./audit --seed N`), on real loopback sockets, three at a time on a 32-core host
with a 1-minute load average of 56 to 138. **All 19 checks passed in all six runs.**

| seed | violations | requests per update (production, staging, lone) | most per version | smallest lease margin | versions that lost all holders | time under 3 holders (p99, max) | slowest `Get` within 10 s | failed `Get` not counted (stopped, no holder, not joined) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 67 | 0 | 1.16, 1.01, 1.26 | 4 | 119 ms | 27 | 6,394, 12,288 ms | 9,917 ms | 6, 105, 17 |
| 68 | 0 | 1.15, 1.05, 1.27 | 4 | 119 ms | 0 | 8,148, 17,293 ms | 9,607 ms | 0, 0, 21 |
| 69 | 0 | 1.16, 1.03, 1.24 | 5 | 118 ms | 0 | 5,167, 14,811 ms | 9,902 ms | 0, 0, 11 |
| 70 | 0 | 1.16, 1.01, 1.26 | 4 | 119 ms | 0 | 7,140, 23,135 ms | 9,055 ms | 0, 0, 11 |
| 71 | 0 | 1.16, 1.01, 1.28 | 3 | 120 ms | 0 | 6,852, 15,206 ms | 9,959 ms | 1, 0, 10 |
| 72 | 0 | 1.15, 1.02, 1.30 | 4 | 117 ms | 0 | 7,741, 10,168 ms | 8,005 ms | 0, 0, 5 |

- **The runs do not confirm the fixes.** No client is a phone, no fault prevents a direct link, and replies between peers are not recorded.
- **Seed 67 lost 27 saved versions** of `signed-2s/3`. The kill at 60 s took all three of their holders and spared a client that held only one older version.
  Of the 105 `Get` calls without a holder, 94 failed and 11 were pending at the end. The promise ends with the last holder, so this is no violation.
- **The 75 calls under "not joined"** succeeded after 10.3 to 26.1 s: 58 came from clients that started during the tracker's outage, and 17 from three that resumed during it.

**The three reported cases are fixed, but both regressions remain in a smaller form.** They were measured in the core's test network (virtual time, 80 ms one way, no bandwidth limit),
with 2% loss unless stated and none in the last row. A range covers 10 random seeds. Reading the rest of the core's changes since 4ec061a found no other defect.

| case | 4ec061a | 415be01 | 17518ab |
| --- | --- | --- | --- |
| versions saved of 150: 100 KB every 2 s, a relayed link to one replica | 146 to 147 | 0 (one seed) | 146 to 148 |
| the same with 5% loss on every link | 145 to 147 | 0 (one seed) | **77 to 121** |
| returns of phones from the leaf role in 5 minutes: 3 or 20 phones, then 6 or 7 desktops | 0 | 0 to 23 | 0 |
| meshes of 120 with 5 or more returns, and the most returns: 20 phones, then 9, 10 or 12 desktops | 2, 10 | 6, 58 | **4, 35** |
| replies from the router at which a restarted `Get` ends | no restart | 2 | 1 |

- **Random loss also engages the relay's limit.** With the limit removed, 147 versions are saved at 5%. `relayLossCount = 5` saves 146 or 147, but fails the lossy-relay test with 2 of 3 seeds. The requirement is 2% loss. At 250 KB every 2 s, no build saves a version.
- **The remaining returns have another cause, which 4ec061a has too:** a leaf that is left with one router builds its table at once. In one trace, 11 leaves did so in the second in which a phone stepped down. The worst mesh settled after 6 minutes.
- **No test covers the duplicate reply, or that direct links are exempt from the limit.** With either condition changed, all of the core's tests pass.

| test change | verdict |
| --- | --- |
| two tests replace `TestRelayedLinkLeavesMostOfTheWindowToOtherLinks` | **Justified, and stricter on saves.** One or the other fails if the limit is missing, permanent, never released, 4,000 or 24,000 bytes, engaged after 1 or 8 losses, or released after 10 acknowledgements. Both pass with 10 seeds. Neither observes another link, or 5% loss |
| `TestLossyRelayLeavesTheWindowToOtherLinks` counts only samples that rose; its draft counted all, and failed at 27,216 bytes against 20,000 | **Justified.** The limit engaged 6.1 s after the loss began, at 83,417 bytes, and all 21 packets of the failing sample were first sent before that. Sampled every millisecond, increases reach 16,991 bytes; without the limit the test fails with all 10 seeds. It does not bound the time to fall under 20,000 bytes, which was 5.2 to 11.0 s |
| `TestPhonesStepDownWhileTheyOutnumberTheOtherRouters` has 12 desktops, not 8 | **Less strict, because the product now does less.** With 8 desktops, 4 phones are routers after 2 minutes, against 0 at 415be01 and 3 at 4ec061a. With 10, up to 5 still are after 5 minutes (6 of 10 seeds), which no test or doc states. The test fails with `minDesktopRouters` at 10, 11 or 99, and with 1 of 10 seeds as it is |

## After the longer wait for an ask

The product was at ca6920d, and the audit was unchanged. Each seed ran once (`GOMAXPROCS=4 go run ./audit --seed N`), on real loopback sockets, three at a time on a 32-core host
with a 1-minute load average of 25 to 103. **All 19 checks passed in all three runs.**

| seed | violations | requests per update (production, staging, lone) | most per version | smallest lease margin | versions that lost all holders | time under 3 holders (p99, max) | slowest `Get` within 10 s | failed `Get` not counted (stopped, no holder, not joined) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 73 | 0 | 1.15, 1.02, 1.32 | 4 | 118 ms | 0 | 5,200, 8,894 ms | 9,955 ms | 0, 0, 12 |
| 74 | 0 | 1.15, 1.03, 1.22 | 4 | 119 ms | 0 | 10,682, 31,106 ms | 9,809 ms | 0, 0, 8 |
| 75 | 0 | 1.16, 1.03, 1.21 | 4 | 116 ms | 0 | 9,811, 26,018 ms | 9,520 ms | 1, 0, 10 |

- **The runs do not confirm the change or the limit of 8.** Loopback has no slow route, rounds are not recorded, and no client unsubscribes or closes. The README lists these as not checked.
- **The 30 calls under "not joined"** succeeded after 10.1 to 23.4 s: 26 came from clients that started during the tracker's outage, and 4 from client 72 of seed 75, which resumed during it.
- **The longest times under 3 holders** in seeds 74 and 75 exceed those of seeds 61 to 72 (at most 23.1 s). They have no promised limit, and the cause was not traced.

**The review found no defect in the change, but an older one breaks the limit of 8 requests for a version.** `handleClaim` removes a fetcher that resigns without counting its turn, although it may have paid.
`Unsubscribe` and `Close` both cancel an open request and resign. The table gives the most requests for one version in the core's test network (virtual time, 30 tabs, 80 ms one way, 2% loss).

| case | timeout of 1 s | ca6920d |
| --- | --- | --- |
| 12 or 14 successive fetchers crash; 0 to 1.4 s more delay per link; period of 30 or 60 s; 24 runs | 8 | 8 |
| 20% loss; 0 to 0.9 s more delay; period of 12 s; 12 runs | 3 | 3 |
| 12 successive fetchers unsubscribe during their request; period of 5, 12 or 30 s; one run each | **13** | **13** |
| 14 do so; 0.5 s more delay; period of 60 s; 4 runs | 6, **15, 16, 11** | **15, 15, 16, 16** |

The change grants no turn outside the count, but in the last row the stall had cut two runs short. With `addMissedTurn` at the resignation of the round's fetcher, the third row falls to 8.
That trial also counts a fetcher that resigns before it pays, and no other test ran with it.

**`TestFeedResumesWhileAskingTheRootTakesOverASecond` detects the fault.** It fails with the previous `shortlist.go`, and with all of 10 seeds at a fixed timeout of 1 s. At ca6920d it passes with 9 of them;
with seed 4 the feed is live after 14 to 16 s, and the test allows 15. It also passes if the timeout stops at 2 s, or if a result does not reset `expiryCount`.

## After counting the turn of a fetcher that resigns

The product was at 389a530, and the audit was unchanged. Each seed ran once (`GOMAXPROCS=4 go run ./audit --seed N`), on real loopback sockets, three at a time on a 32-core host
with a 1-minute load average of 44 to 115. **All 19 checks passed in all three runs.**

| seed | violations | requests per update (production, staging, lone) | most per version | smallest lease margin | versions that lost all holders | time under 3 holders (p99, max) | slowest `Get` within 10 s | failed `Get` not counted (stopped, no holder, not joined) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 76 | 0 | 1.13, 1.03, 1.22 | 3 | 115 ms | 0 | 4,187, 9,212 ms | 9,854 ms | 0, 0, 15 |
| 77 | 0 | 1.13, 1.03, 1.25 | 3 | 117 ms | 6 | 4,421, 14,180 ms | 9,505 ms | 1, 0, 4 |
| 78 | 0 | 1.15, 1.04, 1.29 | 4 | 123 ms | 0 | 7,475, 9,547 ms | 9,770 ms | 1, 0, 11 |

- **The runs do not confirm the change or the limit of 8.** No client unsubscribes or closes, and no fault kills successive fetchers of one version. The README lists both as not checked.
- **Six saved versions of seed 77 lost all three holders** at 45 s, and five were held again within 2.3 s. The promise ends with the last holder, so this is no violation.
- **The 30 calls under "not joined"** succeeded after 10.1 to 26.0 s: 25 came from clients that started during the tracker's outage, and 5 from client 71 of seed 76, which resumed during it.

**The change fixes the reported defect, but an older path still allows a ninth request.** The table gives the most requests for one version in each run, in the core's test network (virtual time, 30 tabs, 80 ms one way, 2% loss).

| case | ca6920d | 389a530 |
| --- | --- | --- |
| 12 successive fetchers unsubscribe during their request; period of 5, 12 or 30 s; 12 runs | 13 | 8 |
| 12 close; period of 30 s; 4 runs | 9 to 13 | 8 |
| 14 unsubscribe; the delay rises by 0.5 s after 40 s; period of 60 s; 8 runs | 15 or 16 | 8, and **9 in 2 runs** |
| the same, but up to 14 close | 10 to 16 | 7 or 8, and **9 in 2 runs** |
| the same, but up to 14 crash | 7 or 8 | 7 or 8 |

- **All four runs with 9 have one cause.** `removeFailedMembers` drops rank 0 when its link is unresponsive, and the root starts a new round without dismissing it or counting its turn.
  The dropped member still runs, and pays at the due time together with the new rank 0. Its resignation is not counted, because it is no longer the round's fetcher.
  With `addMissedTurn(root.dueAt)` where that function ends the round, none of the 24 runs in the last three rows exceeds 8. No other test ran with that trial.
- **A fetcher that resigns at its request cap now counts a turn without having paid.** That had no visible effect: with a cap of 1 a minute and a period of 2 s, 75 to 78 of 90 versions were fetched, against 73 to 78 (4 runs each).

**`TestWinnersThatCrashInARowBuyAVersionAtMostEightTimes` is as strict as before.** Its setup, fault, duration and three assertions are unchanged, and it fails with 13 requests if a timeout does not count a turn.
`TestWinnersThatCloseInARowBuyAVersionAtMostEightTimes` fails with 13 on the previous `shortlist.go`. Neither test unsubscribes a fetcher or changes the delay.

## After counting dropped winners and the wait after a tracker outage

The product was at b4ca47b, and the audit was unchanged. Each seed ran once (`GOMAXPROCS=4 go run ./audit --seed N`), on real loopback sockets, three at a time on a 32-core host
with a 1-minute load average of 45 to 89. **All 19 checks passed in all three runs.**

| seed | violations | requests per update (production, staging, lone) | most per version | smallest lease margin | versions that lost all holders | time under 3 holders (p99, max) | slowest `Get` within 10 s | failed `Get` not counted (stopped, no holder, not joined) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 79 | 0 | 1.13, 1.03, 1.27 | 3 | 120 ms | 0 | 3,411, 14,420 ms | 9,659 ms | 0, 0, 4 |
| 80 | 0 | 1.15, 1.04, 1.31 | 3 | 114 ms | 0 | 8,690, 16,860 ms | 9,805 ms | 1, 0, 6 |
| 81 | 0 | 1.16, 1.01, 1.28 | 4 | 113 ms | 0 | 6,973, 21,768 ms | 9,701 ms | 0, 0, 11 |

- **The runs confirm neither change.** The wait needs over 100 tabs at the tracker, and turns are not recorded. The README's lists still cover the four promises,
  but have no row for the two limits on cost that `docs/promises.md` gained: uncounted turns, and repeated requests after a tracker outage.
- **The 21 calls under "not joined"** succeeded after 10.7 to 23.7 s. All came from clients that started during the tracker's outage.

**The review found no severe defect, but the wait delays a feed's first value by about 20 s after an outage.** The table is from the core's test network (virtual time, 80 ms one way, 2% loss).
A range covers 3 seeds. In the first five rows 300 tabs wait through an outage of 40 s unless stated, and times count from the tracker's return.

| case | f6ed7cb | b4ca47b |
| --- | --- | --- |
| cold start with no older mesh: median time to the first value | 44.8 to 47.4 s | **64.7 to 66.8 s** |
| the same with no outage | 8.5 to 12.0 s | identical |
| an older mesh of 100 tabs first watches a feed at 20 s: median and longest wait | 1.5 to 1.7 s, 4.6 s | **21.9 to 23.3 s, 27.7 s** |
| the same at 30, 40 and 50 s: largest median | 1.5, 1.5, 1.6 s | 13.9, 3.7, 1.6 s |
| stale samples of 40,000 on that mesh's running feeds | 0 | 0 |
| the merge test with one old greeter returning after 3 s (first link at 5 to 6 s): repeated requests for 40 feeds | 31 to 42 | 0 |
| the merge test with all old routers returning after 30 s (first link at 32 s) | 41 | **38 to 40** |

- **During the wait a joined tab shows `loading`,** with the reason `unconfirmed` in Go and none in JavaScript. No outdated value shows as live, and cost takes precedence over freshness. No doc states the delay.
- **The wait helps only if the meshes link within about 25 s.** The last row stands in for the merge test's draft, in which one old router returned and the meshes did not link in time.
  It keeps the cost promise per connected component: no version had over 3 requests, and 14 or 15 repeats came after the first link, which gives 1.38 per update.
  Both meshes together paid 1.95 to 2.00 per update at the test's period of 10 minutes, and 1.04 to 1.05 over 9 minutes at 12 s, the longest period in the requirements.
- **`docs/promises.md` is behind the code.** The root now counts the turn of a dropped winner, except after 4 missed turns.

| test | verdict |
| --- | --- |
| `TestTabsThatWaitedForTheTrackerDoNotBuyVersionsAgainWhileTheyMerge` | **Fair for a merge within the wait, and no evidence for a later one.** It passes with 10 seeds, and fails with all 10 at f6ed7cb (8 to 17 requests) and with 8 if the hello flag is ignored. Its setup forces the order of return; with the tabs' own backoff neither build repeated a request (3 seeds) |
| `TestWinnersThatAreDroppedAsUnresponsiveBuyAVersionAtMostEightTimes` | **Detects the fault.** At f6ed7cb 5 of its 16 seeds fail. Of 200 seeds, 32 reach 9 to 11 requests there, and none exceeds 8 at b4ca47b. It does not assert that a winner was dropped |
| `TestWinnersThatCrashBeforeTheDueTimeDoNotDelayTheNextVersion` | **Guards the limit of 4 missed turns,** and fails without it. It passes at f6ed7cb, which counts no such turn |

## Stored holders, epochs, shares and the election without a leader

The audit gained the scenarios `restart` and `split`, seven checks, and probes of timer lateness and disk syncs. The schedule of 0.1.0 is now `churn`, with the same faults and load.

| change to a check | verdict |
| --- | --- |
| `retry_after` stops other clients only after a second client's 429 | **Less strict, because the requirement changed:** a failure belongs to its fetcher until another device has it too. On seed 101 the old rule gives 18 violations and the new one 1 |
| `restore` allows 7 s instead of 2 s for a value that is over 5 s old | **Less strict, as `docs/go.md` now says.** Seed 101 also passed the old limit |
| `retrieval` counts a restarted holder by its state directory; `saved` counts directories, not processes | Stricter |
| `retrieval` allows 30 s near a partition, and needs a holder on the caller's side | Only `split` has partitions |
| `request_cap` does not count a process that exits at once | Stricter. Its first version passed on two clients that had crashed |

Each run was made once, on real loopback sockets, two or three at a time on a 32-core host with a 1-minute load average of 15 to 64. No timer was over 143 ms late and no sync took over 55 ms,
so a lack of CPU explains no violation. Seed 101 ran with the audit of 0.1.0, which has no probes, and its record was checked again.

| commit | scenario, seed | provider's clock | failed checks | requests per update (production, staging, lone) | most per version | smallest lease margin | versions retrieved in the sweep |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2fc9f1b | churn 101 | -0.3 s | `retry_after` 1 of 257 | 1.18, 1.13, 1.36 | 4 | 127 ms | |
| 2fc9f1b | churn 102 | -21.1 s | `recovery` 389 of 419, `cost_per_update`, `retry_after` 5 of 276 | **1.62, 1.57, 1.91** | 5 | 375 ms | |
| 2fc9f1b | restart 102 | +24.6 s | `no_exit` 2 | 1.18, 1.11, 1.23 | 5 | 128 ms | all 3,344 |
| 2fc9f1b | split 102 | -11.8 s | `recovery` 311 of 417 | 1.27, 1.26, 1.40 | 5 | 277 ms | all 5,345 |
| a451f96 | churn 103 | -15.8 s | `recovery` 344 of 395, `cost_per_update`, `retry_after` 4 of 267 | **1.55, 1.59, 1.85** | 5 | 410 ms | |
| a451f96 | restart 103 | -14.7 s | `wrong_version` 76 of 116, `recovery` 360 of 425, `cost_per_update` | **1.60, 1.51, 1.71** | 4 | 288 ms | all 3,326 |
| a451f96 | split 103 | +4.3 s | none | 1.30, 1.10, 1.21 | 6 | 130 ms | all 6,882 |
| caa6495 | restart 103, `--provider-date` | -14.7 s | none | 1.15, 1.11, 1.21 | 4 | 130 ms | all 3,687 |
| caa6495 | churn 102, `--provider-date` | -21.1 s | none | 1.18, 1.10, 1.38 | 3 | 130 ms | |

- **`New` panicked whenever `MaxRequestsPerMinute` was set,** because it ran a tick before its network existed. That was already fixed on another branch, and a451f96 has the fix.
- **A provider whose times are behind its `Date` header kept every feed with times stale.** The audit's provider always had such a clock, and peers now read `Date`. It cannot be told from a replica that always lags,
  so stale keeps the freshness promise. The two runs with `--provider-date` are controls, which isolate that trigger; they do not replace the failed runs, and the default is unchanged.
- **A feed that is never live never followed a restarted sequence,** because the epoch rose only for a live record. Watchers stayed on the abandoned version while the mesh paid for the new ones.
- **Unsigned feeds then bought each version twice.** The ledger counts the time before a feed's start as 1 request per update, so it allowed that at first: one feed had 255 requests for 120 updates after 4 minutes, and 444 for 300 after 10.
- **A member sometimes requested during its feed's `Retry-After`,** 350 to 1,800 ms after another's 429. The cause was not traced.
- **The shares behave as documented.** In split 103 the side of 70% was live in at least 99% of the samples, the side of 30% in 78 to 89% for 100 s and then under 21%, and the side of 7% paid nothing.
  The samples are each second's status of the feeds with timing that have a paying watcher on that side.
- **Saved versions had under three running holders for up to 37 s** (churn 103), which has no promised limit.

### After the fixes

The product was at ddb8a48, and the audit was unchanged. Seed 104 was new; restart 103 was repeated to test the fix for feeds that are never live. No timer was over 55 ms late, at a load average of 12 to 65.

| scenario, seed | provider's clock | failed checks | requests per update (production, staging, lone) | most per version | smallest lease margin | versions retrieved in the sweep |
| --- | --- | --- | --- | --- | --- | --- |
| churn 104 | -12.7 s | `recovery` 294 of 397, `cost_per_update` | 1.27, 1.22, **1.61** | 3 | 315 ms | |
| restart 104 | +24.6 s | `version_order` 1 of 74,211 | 1.16, 1.11, 1.21 | 4 | 130 ms | all 3,596 |
| split 104 | +19.5 s | none | 1.21, 1.10, 1.22 | 4 | 130 ms | all 6,351 |
| restart 103 | -14.7 s | `recovery` 360 of 425, `cost_per_update` | 1.24, 1.23, **1.51** | 4 | 217 ms | all 3,681 |

- **A feed that is never live now follows a restarted sequence:** 119 of 119 cases within 5.9 s. No request came during a `Retry-After` (0 of 258), but seed 102 had also passed once before, so that does not prove a fix.
- **`recovery` still fails with a provider that is behind its `Date` header.** `docs/promises.md` now states that limit, and the check was not changed to excuse it.
- **A lone peer of that provider is still over 1.5** in a run of 4 or 5 minutes: 232 requests for 144 updates, and 287 for 190. Both are within the 8 extra requests that each of its 4 new feeds may cost, which the check does not allow.
- **A restarted peer showed a withdrawn version for 6 ms.** It had stored (epoch 2, version 51), displayed (2, 1000000050) from a peer as live, and then (3, 52). The pair never decreased and the lease was valid, but older content replaced newer.
- **In split 104 the side of 30% stopped paying within 10 s of the first cut,** and was stale until it ended, with the reasons `expired` and `unconfirmed`. The docs give it about 2 minutes. No check covers that. It had 12 of 46 routers, so its share was about the quarter under which a side cannot buy a next version; see `shares.md`. Such a side now shows `isolated`. In a repeat of that run it stayed live for about 90 s, then showed `isolated`, and every check passed.
- **Saved versions had under three running holders for up to 46 s** (churn 104).

## Batches, proofs and an unreliable provider

The audit gained the scenario `unreliable`, six checks, and five counts without the limits of `docs/promises.md`. All limits were fixed before the first run. For the new scenario, `recovery` exempts feeds that have paused
or are cached for over 5 s, `wrong_version` exempts partitions, and an oracle's freshness counts from its next sample. None of that affects the older scenarios.

Each run was made once, over real WebRTC on loopback, up to three at a time on a 32-core host with a load average of 3 to 31. No timer was over 75 ms late. The product was at 89c36b7 in all;
the audit of seed 203 was at f50feec. Seed 201 ran with the previous audit, and its records also pass `proof` and `progress`.

| scenario, seed | provider's clock | failed checks | requests per update (production, staging, lone) | most per version | smallest lease margin | versions retrieved in the sweep |
| --- | --- | --- | --- | --- | --- | --- |
| churn 201 | +14.6 s | none | 1.13, 1.07, 1.36 | 4 | 129 ms | |
| restart 201 | -21.8 s | `recovery` 397 of 427, `cost_per_update` | 1.24, 1.22, **1.51** | 5 | 262 ms | all 3,235 |
| split 201 | -28.5 s | `recovery` 364 of 394 | 1.33, 1.15, 1.35 | 4 | 278 ms | all 6,745 |
| unreliable 202 | +1.4 s | no record: the audit had not created its packet filter, and stopped at 300 s | | | | |
| churn 203 | +11.5 s | none | 1.08, 1.08, 1.32 | 4 | 130 ms | |
| restart 203 | -25.8 s | `recovery` 388 of 418 | 1.25, 1.23, 1.47 | 4 | 296 ms | all 3,389 |
| split 203 | +3.4 s | none | 1.22, 1.10, 1.19 | 6 | 129 ms | all 6,369 |
| unreliable 203 | +3.4 s | `content` 3, `version_order` 111, `epoch` 109, `wrong_version` 26, `stale_mark` 55, `lease` 3,465, `recovery` 13, `progress` 13 | 0.75, 1.07, 1.17 | 7 | **-1,949 ms** | all 12,195 |

The failures of `restart` and `split` are those of a provider behind its `Date` header, as before. The following are from unreliable 203, with causes inferred from the record.

- **A version went backward when a partition ended.** Two watchers of `batch-jump/6` showed (epoch 5, version 162) and then (6, 161), both live. The provider had withdrawn a wrong version during the partition, but none between those two.
- **Lagging unsigned replicas delayed the stale mark by up to 1,851 ms.** Without timing, an unchanged lagging answer extended the lease (5 readings). With a period, lagging misses seem to move the phase:
  without publish times 50 readings were late, and with them none was, but 777 leases were up to 361 ms too long.
- **A restarted sequence with one lagging answer stopped a feed for the last 229 s.** Five responses had the new numbering, no epoch followed, and no request came after second 424. Its 13 watchers showed stale.
- **Two different glitch versions in a row confirmed each other** on the lone peer, which showed the second as live for 10 s. That accounts for `content`, and for 107 each of `version_order` and `epoch`.
- **An old state directory showed its values 72 to 79 ms after the start,** stale with the reason `isolated`, as the peer joined. `docs/go.md` says that they wait for the mesh. Old directories gave 32 older readings, and 24 in restart 203.
- **The checks of batches and proofs passed.** 218 versions were served only with bad proofs, and none was displayed. All 7,416 requests to batched sources had valid parameters, and each bad item failed only its feed.
- **Other strict readings.** 128 oracle readings were live up to 1,319 ms too long if each publication counts, and 35,749 of 35,859 such leases allowed that. One of four paused feeds had not resumed after 200 s.
  `strict_retrieval` and `strict_per_version` were 0 in every run.

## Final check

Only `churn` passed every check. Freshness fails in every `unreliable` run. The regular checks of integrity, durability and cost passed in all six runs.

Each run was made once, over real WebRTC on loopback, with `e2e/isolate.sh go run ./audit --scenario SCENARIO --seed SEED`. The four of seed 204 ran side by side.
The load average was 60 to 130 on 32 cores. It was 102 at the start of the last run, and was not recorded for the first.

| scenario, seed | commit | provider's clock | failed checks | requests per update (production, staging, lone) | most per version | smallest lease margin | versions retrieved in the sweep | timers over 50 ms late; worst |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| unreliable 203 | 186f1b0 | +3.4 s | `stale_mark` 42, `lease` 2,979, `recovery` 13, `progress` 13 | 0.74, 1.08, 1.17 | 8 | **-2,330 ms** | all 11,231 | 0 |
| churn 204 | 5f1eef6 | -0.9 s | none | 1.14, 1.08, 1.35 | 5 | 129 ms | | 12; 87 ms |
| restart 204 | 5f1eef6 | -26.9 s | `recovery` 395 of 425 | 1.19, 1.23, 1.47 | 5 | 468 ms | all 3,252 | 12; 71 ms |
| split 204 | 5f1eef6 | -15.0 s | `recovery` 345 of 389 | 1.24, 1.14, 1.31 | 4 | 417 ms | all 6,293 | 54; 169 ms |
| unreliable 204 | 5f1eef6 | -15.0 s | `stale_mark` 28, `lease` 595, `wrong_version` 13, `recovery` 7, `batch_item` 1 | 0.74, 1.07, 1.18 | 8 | **-1,621 ms** | all 11,797 | 55; 314 ms |
| unreliable 203 | b14810c | +3.4 s | `stale_mark` 50, `lease` 1,494, `wrong_version` 2, `recovery` 2, `progress` 2 | 0.75, 1.10, 1.17 | 7 | **-2,263 ms** | all 12,099 | 4; 94 ms |

- **The freshness promise is broken behind lagging unsigned replicas,** which the requirements include. The stale mark was up to 2,309, 1,589 and 2,207 ms late, far more than any timer.
  Every printed case, 8 per check and run, is of a lagging source.
- **A restarted sequence can still stop a feed at b14810c.** Two watchers of `lagging-reset/2` showed stale for the last 85 s, although responses at seconds 517 and 525 had the new numbering.
  In seed 204, following a restarted sequence took up to 49 s.
- **The stall of a rejected batch item did not recur at b14810c.** At 186f1b0, `batch-items/4` ended with a version from second 84. Seed 204 passed `progress` without the fix, so one run does not prove it.
- **With a provider behind its `Date` header, most feeds are never live.** That matches the `recovery` failures of `restart` and `split`. Values arrive marked stale, which keeps the promise.
- **In unreliable 204 a feed in a batch with a bad item took 5,195 ms** to reach one watcher. No late timer coincided with it.
- **Strict readings.** In unreliable 204 a version went backward once across a restart with an empty or old state directory, marked stale. At b14810c, 79 oracle readings were live up to 980 ms too long
  if each publication counts, and 2 of 23 subscriptions had not resumed 200 s after their feed's pause.

## Review of the audit's own exemptions

The commit that added `unreliable` (ec62400) also relaxed checks and edited test cases. A model that had not read the implementation reviewed them against the promises, not against the limits in the docs.

| change in ec62400 | verdict | now |
| --- | --- | --- |
| `wrong_version` exempts every watcher near a partition | **Too wide.** Cost can stop a side that is cut off, but not the largest side, and nothing required the others to follow afterwards | the largest side has 25 s; a cut-off watcher has 25 s from the partition's end |
| `recovery` skips sources that are cached for over 5 s | **Unfounded.** The only one has a period of 12 s and publish times. A version is at most about 9 s old on arrival, so a valid lease has 8 s left | restored |
| `recovery` and `progress` skip feeds that have paused | **Too wide.** Only the limit of 8 can keep such a feed stale for 175 s | exempt only if the version before the pause had 8 requests |
| `request_owner` skips batched requests | **Justified.** The promise is about sources, and `batch_parameters` required a watcher of the source that may pay | the same rule, moved into `request_owner` |
| `stale_mark` and `lease` count from an oracle's next sample | **Weaker than the promise,** by 2 s. The promise counts from publication, sampling is an oracle's only mode, and a shorter lease costs no request | restored. The note counts violations by source |
| `cost_per_update` counts a batch once, and one update per sample of an oracle | **Justified.** A batch is one paid request, the sample count is the smaller one, and `cost_per_source` keeps batches from hiding other sources | unchanged |
| the restart cases display at 8,100 ms instead of 8,000 | **As strict.** The request is at 8,010 ms, so `proof` would fail too. The limits of `restore` are untouched | unchanged |
| "9 requests for a version" adds an update instead of removing a request | **As strict.** Both only keep the average under 1.5 | unchanged |
| "staging feed held" names an unsigned feed | **As strict.** `scope` does not read the source, and `proof` would fail too | unchanged |

Five "strict" counts had no effect on the exit status. They are gone:

| count | now |
| --- | --- |
| `strict_sampled` | it was a copy of `lease`, which now covers it. `stale_mark` and `lease` are not copies: one checks readings, the other the claim in `LiveUntil` |
| `strict_per_version`, `strict_progress` | part of `cost_per_version` and `progress` |
| `strict_order` | the check `lost_storage`. It exempts a version that no other running client had shown, because no design could know of that one |
| `strict_retrieval` | removed: nothing promises 10 s near a partition, and the note of `retrieval` has the longest time |

These promises had no check, and have one now. All limits were fixed before the first run, and the stall was added after the one below.

| promise | addition |
| --- | --- |
| the mesh survives crashed winners and a departure of 30%; joined peers work without the tracker | `survival`. Before, a mesh could stop for minutes, marked stale, if it was live in the last 25 s |
| the cost limits hold however the mesh splits | the second partition of `split` starts during a tracker outage |
| the promises hold with a slow provider | the provider of `split` stalls for 20 s |
| peers that would get different answers do not share a feed | a client at another endpoint, in the same mesh |
| a peer requests URLs from its own configuration | a header with the configured base URL, which the provider compares with the URL |

The README lists what is still not checked. The main gaps are retention for the full 10 minutes, power loss, traffic between peers, modified clients and the browser.

### A run without enough CPU

The new checks were first tried on `unreliable` 203, with the product at b14810c, confined to 2 cores of a host with a load average of up to 250. Timers were up to 1.3 s late in clients, and the audit's own process,
which is the provider, once stopped for 19.8 s. The missed deadlines of that run say nothing about the product. Three failures do, because a lack of CPU does not excuse them:

- **Older content replaced newer on a reorg feed.** Two clients fetched version 147 one second apart, on either side of a reorg. Client 78 showed its own newer content, then the other's older content as live for 70 ms, then its own again.
- **A feed stopped for the last 195 s after the provider's stall.** The provider answered 7 waiting requests for `staging/unsigned-2s/0` at once, all with one version. None of its 4 watchers sent another, although the feed publishes every 2 s. They showed stale.
- **An oracle's lease ends up to 1.8 s too late** when it is counted from the next publication: 6,826 leases and 1,318 readings.

## The strict checks, and six more

A comparison of the docs with the checks gave `latest_content`, `restored_stale`, `majority_side`, `minority_side`, `outage_backoff` and `outage_recovery`. `small_side` now also reads `IsJoined`,
and `Get` and the sweep also cover reorg, versionless and epoch feeds. All limits were fixed before a record was checked with them. The runs showed three faults of the audit itself:

| check | fault | replacement |
| --- | --- | --- |
| `scope` | Only a watcher's event named a feed id. In unreliable 206 no watcher of `batch-none/2` fetched or held it, which gave 607 false violations | ids also come from `fetchmesh doctor`, which confirmed that one. An unknown id still fails |
| `recovery` | It needed a line in the last 25 s, but `fetchmesh peer` prints only changes. In unreliable 202 one that was live for 14 of those seconds failed | a lease that reaches that time counts too. No other count of the five records with such failures changed |
| `restored_stale` | It required a case in every scenario, but no client of split 206 showed a stored value | it runs in all, and requires a case in `restart` |

Each run was made once, over real WebRTC on loopback, two at a time on a 32-core host with a load average of 19 to 122. No timer was over 124 ms late.
The first three had no `Get` calls for `latest_content`. The counts leave out the false violations above.

| scenario, seed | commit | provider's clock | failed checks | requests per update (production, staging, lone) | most per version | smallest lease margin | counted `Get` calls, all in time |
| --- | --- | --- | --- | --- | --- | --- | --- |
| restart 205 | 8e327f7 | +18.4 s | none | 1.18, 1.11, 1.21 | 4 | 129 ms | 9,265 |
| unreliable 205 | 8e327f7 | +13.4 s | `lease` 44,631, `stale_mark` 411, `recovery` 5, `progress` 5 | 0.75, 1.08, 1.17 | 7 | **-1,832 ms** | 22,583 |
| split 206 | 8e327f7 | -9.7 s | `cost_per_version` 1, `survival` 676, `recovery` 249, `progress` 21, `majority_side` 158 | 1.21, 1.14, 1.29 | **9** | 389 ms | 16,411 |
| churn 206 | 8e327f7 | +29.5 s | `latest_content` 2, `outage_backoff` 12 | 1.12, 1.06, 1.37 | 5 | 130 ms | 4,887 |
| restart 206 | 8e327f7 | +13.2 s | `latest_content` 2 | 1.18, 1.11, 1.22 | 4 | 129 ms | 9,971 |
| unreliable 206 | 8e327f7 | -9.7 s | `lease` 32,584, `stale_mark` 232, `recovery` 4, `progress` 4, `wrong_version` 3, `lost_storage` 1, `latest_content` 10 | 0.77, 1.08, 1.16 | 6 | **-1,739 ms** | 29,069 |
| split 205 | c9632d0 | +13.4 s | `cost_per_version` 2, `survival` 770, `recovery` 81, `progress` 31, `latest_content` 3 | 1.29, 1.02, 1.17 | **10** | 129 ms | 19,335 |
| unreliable 202 | c9632d0 | +1.4 s | `recovery` 13, `progress` 5, `wrong_version` 8, `latest_content` 20 | 0.77, 1.07, 1.17 | 8 | 131 ms | 29,635 |

The causes are inferred from the records, without reading the core.

- **A stall of the provider broke the limit of 8 in both `split` runs.** Up to 11 requests for one feed waited through the 20 s, and up to 10 got the same version. An unanswered request
  stops counting when its version is due to be replaced, but it can still return a later one.
- **Feeds stopped after that stall.** Seven waiting requests got one version, and the eighth followed before the next was published. Two feeds in each run then had no request for the last 131 to 135 s, and others none for 50 s.
  In split 205 the reorg feeds were delivered again, but were not live at the end.
- **Oracle leases included the sampling period.** That accounts for every violation of `lease` and `stale_mark`; no lagging or cached source had one. Both checks pass at c9632d0, which includes a31db54.
- **A batched feed that was paused when the mesh split did not resume,** in all three `unreliable` runs. Its last version had 2 to 6 requests, and its watchers ended about 190 s behind.
- **`Get` returned replaced content** in 37 of 14,801 calls: from before a reorg, or of an earlier epoch, after the replacement was saved.
- **Two feeds stopped on the largest side of a split** for 53 and 74 s (unreliable 206). Two batched feeds needed 27 s to follow a lower version (unreliable 202).
- **Smaller cases.** Feeds that failed in the first second of an outage retried after 0.3 to 4.5 s. A peer with an old state directory showed the previous version for 6 ms.
  A cached feed without timing was delivered but not live for the last 25 s. With a provider behind its `Date` header most feeds were never live, as before.

## After the fixes for stalls and splits

**Each of the four scenarios failed at least one check.** The checks of integrity, of retrieval and loss, of stale marks and leases, and of both cost limits passed in every run.

The product and the audit were at 815d712. Each run was made once, on a new seed, two at a time, with a load average of 20 to 93 on 32 cores.
The last two were added with `--provider-date`, because a provider behind its `Date` header hides every other cause of a stale feed. They do not replace the first runs.

| scenario, seed | provider's clock | failed checks | requests per update (production, staging, lone) | most per version | smallest lease margin | counted `Get` calls, all in time; of those in the sweep | worst late timer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| split 207 | -14.4 s | `recovery` 349 of 402, `majority_side` 188 of 206 | 1.21, 1.13, 1.31 | 5 | 1,414 ms | 18,248; 6,698 | 505 ms |
| unreliable 208 | -27.8 s | `recovery` 5, `progress` 4, `batch_item` 7, `latest_content` 9 | 0.78, 1.07, 1.15 | 7 | 61 ms | 29,844; 17,094 | 635 ms |
| churn 209 | +3.6 s | `outage_backoff` 20 of 68 | 1.13, 1.05, 1.34 | 5 | 130 ms | 4,895 | 64 ms |
| restart 210 | -27.5 s | `recovery` 392 of 422 | 1.24, 1.23, 1.48 | 6 | 699 ms | 10,353; 4,156 | 88 ms |
| split 211, `--provider-date` | +2.7 s | none | 1.27, 1.06, 1.15 | 5 | 129 ms | 19,703; 7,557 | 174 ms |
| restart 212, `--provider-date` | -19.5 s | none | 1.17, 1.08, 1.18 | 4 | 122 ms | 10,274; 4,069 | 173 ms |

- **With a provider behind its `Date` header, most feeds are never live.** That matches the failures of split 207 and restart 210. Their versions arrive, marked stale.
- **A batched feed whose pause overlaps a split still does not resume.** `batch-12s/2` had 6 requests for its last version, the last at second 358, and its 4 watchers ended about 195 s behind.
- **`Get` can still return an earlier epoch:** 9 of 6,049 calls in unreliable 208, all after a partition. None returned the content from before a reorg.
- **Retries at the start of an outage are under 5 s apart,** up to a feed's fifth request. `docs/promises.md` has since gained the words "after its first few requests". The check keeps its limit, so `churn` will go on failing it.
- **One version in a batch with a bad item took 5.0 to 6.0 s** to reach its 7 watchers. Timers were up to 635 ms late at that time, and syncs took up to 778 ms.
- **One watcher of a cached feed without timing** got its versions but was not live in the last 25 s.
- **Not seen again:** a ninth request or a stopped feed after the stall, in two `split` runs; a failure of `wrong_version` or `lost_storage`, which only `unreliable` had shown, in its one run. So few runs do not prove those fixes.

## Four runs at 58ebaf6

**Each run failed at least one check.** The checks of integrity, of loss, of stale marks and leases, and of both cost limits passed in every run.
Each run was made once, on a new seed, two at a time, with a load average of 38 to 54 on 32 cores. No limit was changed.

| scenario, seed | provider's clock | failed checks | requests per update (production, staging, lone) | most per version | smallest lease margin | worst late timer |
| --- | --- | --- | --- | --- | --- | --- |
| unreliable 213 | +0.6 s | `latest_content` 6 of 5,981 | 0.77, 1.07, 1.16 | 8 | 131 ms | 159 ms |
| split 214 | -20.2 s | `recovery` 374 of 404, `majority_side` 205 of 225 | 1.31, 1.13, 1.33 | 5 | 1,419 ms | 151 ms |
| churn 215 | +22.6 s | `outage_backoff` 18 of 66 | 1.13, 1.07, 1.38 | 5 | 129 ms | none over 50 ms |
| restart 216 | +18.6 s | `retrieval` 46 of 9,945, `latest_content` 1 of 1,178 | 1.13, 1.12, 1.23 | 3 | 130 ms | none over 50 ms |

- **After all 44 clients restarted, each needed 8.8 to 12.8 s to join.** That is new: in restart 205, 206, 210 and 212 none needed 0.4 s. They started at seconds 208 to 212, all joined at 220.4 to 221.3,
  and the first public request followed at 224.3. No timer was late, and the record does not show the cause. The 46 late `Get` calls all succeeded, after 10.1 to 15.0 s and within 3.2 s of the caller's joining.
  No caller was joined at its call, so they fail the audit's limit but not the promise, which is for connected peers.
- **`Get` returned an earlier epoch 7 times,** 3 to 95 s after the later one was saved, with its holders running and no partition in effect. `docs/promises.md` excuses that only by "among the holders that answer".
  Two calls returned within 2 ms: call 6320 of unreliable 213, before any partition, got publication 75 of `lagging-reset/2` in place of 100, and call 5092 of restart 216 got publication 25 of `reset/0` in place of 50.
  The other five, in the sweep of unreliable 213, each took 1.0 to 1.1 s, which suggests a timeout. Other calls retrieved the later content in those five cases, so it was not lost.
- **With a provider behind its `Date` header, only the versionless public feeds were live** in split 214, as in split 207. `survival` and `progress` passed. That run says little about leases or a live majority in a split.
- **Retries in an outage were 0.4 to 4.7 s apart,** for a feed's third to fifth failed request, as in churn 209.
- **A paused batched feed did not resume, and no check fails for it.** In unreliable 213, version 42 of `batch-none/2` had 7 requests in 12 s and its eighth at second 368, so `recovery` and `progress` exempt it.
  Its watchers ended stale, 35 versions behind. The cost promise requires that once the 8 are spent.

### Review of two replaced checks

Both were tested on edited copies of the record of restart 212, which passes unedited.

**`scope` (c0fa756) is as strict as before, but covers only part of the promise.** Its condition is unchanged. It fails for a `held` event with an unknown id, a private feed's id, a staging id in production
and a production id in staging. The ids now come from the product, and no check compares them with those of the watchers' events; all 222 agreed in these four runs.
The promise is that neither the name nor the bytes of a private feed are sent to a peer. The check sees only what peers report as held or displayed, so a leak that the receiver ignores passes.

**`restored_stale` (6211380) lost no violation by its replacement, but is weaker than its promise.** Outside `restart` a record without a stored value no longer fails; in `restart` it still does. The condition has two gaps:

- Joining counts as confirmation, and so does a failed request, although neither confirms a value.
- Every state with the origin `storage` counts as a case, but a public one can fail only if it is over 250 ms before the client joins. Restart 210, restart 212 and unreliable 213 had no such state; churn 215 had 11 and restart 216 had 381.

With all 79 stale stored states of restart 212 changed to live for 5 s, `restored_stale` still passed. `stale_mark` failed 20 times and `lease` 48 times, so the freshness promise itself is still checked.
A stricter check would require that a subscription's first stored state is stale. That held for all 1,581 in these runs.

## Four runs at 6852a28

**`split` passed, and the other three runs failed.** The checks of integrity, of loss, of stale marks and leases, and of the limit of 8 passed in every run.
Each run was made once, on a new seed, all four at once, with a five-minute load average of up to about 80 on 32 cores. No limit was changed.

| scenario, seed | provider's clock | failed checks | requests per update (production, staging, lone) | most per version | smallest lease margin | worst late timer |
| --- | --- | --- | --- | --- | --- | --- |
| unreliable 217 | -25.4 s | `recovery` 7 of 882, `progress` 7 of 882, `latest_content` 4 of 5,803 | 0.75, 1.10, 1.16 | 7 | 131 ms | 195 ms |
| split 218 | +22.8 s | none | 1.28, 1.08, 1.21 | 5 | 129 ms | 187 ms |
| churn 219 | -28.4 s | `cost_per_update` 1 of 4, `recovery` 372 of 402, `outage_backoff` 19 of 57 | 1.20, 1.20, 1.58 | 5 | 1,489 ms | 128 ms |
| restart 220 | +9.7 s | `retrieval` 24 of 9,755, `latest_content` 3 of 1,127 | 1.13, 1.11, 1.25 | 4 | 130 ms | 151 ms |

- **The lone client exceeded 1.5 requests per update** in churn 219: 238 for 151, of which 35 got a 503 or 429. The run lasts 4 minutes and the promise's window 10,
  and the excess of 12 requests is within the allowance of 8 for each of its 4 new feeds. The check fails, but the run does not show a violation of the promise.
- **A paused batched feed did not resume before the run ended.** In unreliable 217, `batch-none/2` published nothing from second 277 to 403. Version 42 had 7 requests, the last at second 365.
  Its 7 watchers ended stale, 31 versions and 197 s behind, which accounts for `recovery` and `progress`. That is over the "about as long again" of `docs/promises.md`; the run ended before its maximum of 5 minutes.
- **`Get` returned an earlier epoch 7 times.** The 4 calls in unreliable 217 were by joined clients and returned within 2 ms, 5 to 58 s after the later publication. Call 3350 preceded every partition; the others followed one by 2 to 47 s.
  The 3 in restart 220 returned within 1.3 s of the caller's joining, after all clients had restarted.
- **After all 44 clients restarted, each needed 7.5 to 12.1 s to join,** as in restart 216. 51 `Get` calls took 10.0 to 13.5 s, of which 24 count and 27 had no holder running throughout.
  All succeeded, and no caller was joined at its call, so they fail the audit's limit but not the promise.
- **With a provider behind its `Date` header, only the versionless public feeds were live** in churn 219. `survival` and `progress` passed. That run says little about leases.
- **Retries at the start of an outage were as little as 0.3 s apart** in churn 219.

## At e60be93

All four ran at once, beside the test suite. The failure of `survival` did not occur in the three previous rounds, and is not traced.

| run | failed checks | most requests per version | smallest lease margin |
| --- | --- | --- | --- |
| unreliable 221 | `recovery` and `progress` 10 of 854, `latest_content` 1 of 6,083 | 7 | 131 ms |
| split 222 | `survival` 24 of 58,895 | 5 | 127 ms |
| churn 223 | `outage_backoff` 14 of 52 | 5 | 129 ms |
| restart 224 | `latest_content` 2 of 1,221 | 4 | 128 ms |
