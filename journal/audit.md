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
