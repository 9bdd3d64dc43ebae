# Leases without synchronized clocks

## Problem

A tab must mark a feed stale 5 s after a newer version can exist, with wall clocks that are 30 s apart and jump by an hour.

## Options

- **A worst-case delay per hop** needs no clock, but costs 80 ms on each of up to 8 hops, and on polled feeds every 100 ms is money.
- **One mesh clock**, agreed by gossip, must survive partitions and merges, and has no anchor when the provider reports no time.
- **An offset per link** (chosen). Every acknowledgement carries the receiver's clock, and each hop restates times in its own. There is no global state, and errors add as a random walk.

That alone lets a relay restate an old version as recent. So where the provider signs `as_of`, the lease comes from signed fields, and each update also carries the fetcher's own reading of the provider's clock.
A tab then gets about four independent samples a second, and keeps nine. We avoided averaging neighbors' estimates, which would drift with no anchor; they are used only until real samples arrive.

## Violations that we had (simulated)

| late by | cause | fix |
| --- | --- | --- |
| 150 to 230 ms, in warmup | one sample per neighbor, so a tab with one parent used the last response alone, and 2% of responses lose a TCP segment | keep several samples per source, and allow 400 ms while there are fewer than four |
| up to 150 ms, on order books | the reading was dated from the end of the download | date it from when the request was sent, which can only err early |
| 16 to 33 ms, on a degraded network | the one-way delay was assumed to be its usual 80 ms | the same, and the third highest of nine samples in place of the median |

Our first guess for all of these was queueing in the link offsets. It can matter only by the gap between the true one-way delay and the cap on it, so we lowered the cap from 120 to 90 ms and had
acknowledgements report their own queueing. The violations stayed. Their size, 360 ms minus the 130 ms margin, pointed to TCP.

Erring early has a price: requests arrive before the version exists. In one test 30 updates cost 43 requests. Each feed now adds 30 ms to its requests after an early one, and takes 1 ms off after each success.

## Limit

A process that stalls for longer than the margin marks late. The browser and native drivers therefore also compare the lease with the clock whenever the application reads a value.

## Two late leases that the audit found

**A lagging first response.** The provider's clock is learned from `as_of`, so a first response from a lagging replica made its own `as_of` look current. The simulator had never shown it, because its tabs have several feeds and a warmup. With one feed and 30% of
responses lagging, 9 of 40 simulated runs of 1 or 10 tabs had an `unmarked_stale`. Requiring a response that predates the earliest next version, or two that agree, left 3 of 300. In those, repeats of one lagging response had pushed the
good samples out of the nine; ignoring repeats, with a tighter test of agreement, left **1 of 1,200**, late by 202 ms. A lag common to all samples cannot be seen at all. The price is that the first tab of a mesh may show a value as stale for one poll.

**One content, two versions.** Two fetchers of a feed without versions numbered the same content 15 ms apart, and the second looked like a publication, which moved the lease by 229 ms. A reorg did the same. Neither now changes the publish bounds.

## One-sided bounds

The estimator above had no invariant. A quantile of recent samples follows whatever most responses say, so a frozen replica made a 5 minute old value live once the good samples had expired, and four lagging
feeds kept a fifth live for 35 s. Splitting the round trip in half counted a slow server as network time: 134 late marks at 30 tabs (simulated).

A response proves only one thing whatever its age: the provider's clock had passed `as_of` when the response arrived. So the clock is now the highest such lower bound, and leases add the shortest round trip to it.
Three alternatives were rejected on paper:

- **The highest `as_of` minus send time** is safe but keeps the slowest request ever made. At 100 parts per million, one cold connection costs 500 ms of every lease for over an hour.
- **The lowest upper bound that is consistent with the lower one** is tight, but a response that lags by less than the server's time passes as consistent, and then lengthens every lease.
- **A clock that travels with the round** is converted two or three times per update. A maximum over converted values ratchets up their errors. Each tab now keeps its own, from its own receipt times, and reports only what it has sampled itself.

## Without `as_of`

Only a request that came too early bounds the publish time from below, and a lagging replica gives the same answer. Those bounds do travel, and lose 4 ms per conversion, so that the random walk of the errors stays below them.
`mainnet` (2% of responses one version behind, simulated) showed each way in which one or two lagging answers become a wrong lease. Runs differ in other changes too, so the counts show only which kind remained.

| rule | `unmarked_stale` | cause of the rest |
| --- | --- | --- |
| two responses per bound, once a lagging replica has been seen | 49 at 500 tabs | Lag is rarely visible: a version behind looks like "not yet". The violations came before the first proof. |
| two responses from the start, for shared feeds with a period | 109 at 500 tabs, 37 at 2,000 | One lagging answer at the start gave a phase 9 s late. The schedule then asked at that phase in every slot, until a second one confirmed it. |
| siblings' arrival times refute a phase | 0 in 7 runs of 30 to 1,000 tabs; 3 and 4 in two runs of 100 | Two lagging answers in a row while the phase was unknown: 0.04% each time, but 200 feeds start per run. |
| while the phase is unknown, no answer counts once a newer version may exist; watched siblings share their phase | 0 in 9 runs of 30 to 2,000 tabs | A first request and its repeat can still both lag, in a tab that knows no sibling. |

We first assumed that two responses make a false bound negligible. They do for one trial, not for a schedule that repeats the trial every slot.

The price is stale time while a feed learns its phase. The contract allows a block anywhere in 4 s, so a miss at 3 s into the slot proves only that the next slot starts no earlier than 1 s before its true time.
One late answer may extend that lease by a quarter of the jitter, which is the wait for the retry. That is wrong only if this answer and the next both lag and the version was earlier than any seen before.

Stale time in `mainnet` was 0.100 at 2,000 tabs while each feed learned alone, and 0.058 with shared phases and requests fitted to the lease; the empty slots cause 0.043 of that.
If every second response is from a stuck node, each block costs two requests, so the ledger leaves the feed stale for over half of the time. Repeating a timed request at once after such an answer raised its live time from 12 to 45%.

## Misses among hits prove nothing

With 10% of the answers one block behind, two misses per bound still left 9 of 100 lone feeds unsafe, by up to 5.7 s (simulated, 10 minutes each, as in `lagging_chain_test.go`).
Any two misses counted, however many hits lay between them, and each moved the next request 0.5 s later while the hits moved it back by 0.3 s. The lease followed the schedule to the end of the slot.

A real phase differs from lag in one way: before some time, every request misses. So a miss now counts only near three misses that no hit has preceded, and the schedule is tied to the
earliest hit, which no replica can move later. The calendar guides the first requests and caps the bound, but never gives a lease by itself.

| 100 runs each, 10% behind | unsafe runs | requests per block, median | runs over 1.3 | live, median |
| --- | --- | --- | --- | --- |
| before | 9 | 1.27 | 22 | 90.9% |
| correct calendars | 0 | 1.27 | 28 | 93% |
| calendars 6 s fast | 0 | 1.33 | 68 | 87% |
| calendars 40 s fast | 1 | 1.29 | 43 | 90% |
| calendars 5 s slow | 4 | 1.29 | 48 | 85% |

The last three rows are from shortly before the final constants. Without any usable clock the bound is statistical: three lagging answers in a row look exactly like a later phase.
At 2% no run is unsafe and, with correct calendars, 3 cost over 1.3. A lone feed without lag is live for 82% of its first 2 minutes; the rest is the two slots that its first two misses take.

What did not work:

- **The calendar in place of all three misses.** With calendars 5 s slow, 22 of 200 runs were unsafe.
- **Counting only a version's last miss.** After two misses in one slot the useful, earlier one was lost, and the search repeated in every slot: 1.42 per block without any lag.
- **Fitting requests to the lease only from a surplus.** Runs over 1.3 fell from 34 to between 23 and 27, but `mainnet` rose from 0.054 to 0.060 stale. Steps of 1/48 of the jitter in place of 1/32 gain about as much.
- **Three misses for every feed.** `mainnet` was 0.003 staler, all of it in its first 3 minutes. With three siblings, their arrivals now locate the phase.

The bill at 10% has little room. Of the 14 spare requests in 49 blocks, lagging answers take 5.5 (standard deviation 2.4), the empty slot 3, and the misses that a lease needs 4 to 6.
Only dropping the retry after a lagging answer would hold 1.3 in every run, and each drop loses a block. The ledger does that at 1.5.

`mainnet` at 2,000 tabs costs 1.25 per update and is 0.058 to 0.059 stale (simulated, seeds 1 to 3).

A polling tab cannot repeat requests, and two answers 4 s apart leave it live for a quarter of the time. It takes the calendar for the second answer: an unchanged answer counts until the next version is due.
That alone would leave it stale from 5 s into the slot until its next poll, so that poll moves ahead once, and the later ones keep the new phase.

## Slow servers behind lagging replicas

The audit found late leases where responses take 0.2 to 1.2 s and a tenth of them are 0.5 to 4 s behind. Requests then come about 0.7 s after the publication, and a hit is dated by its receipt,
so two lagging misses passed for the phase. Three things that the responses showed were unused:

- **`Date` bounds the provider's clock from above too.** The calendar dated it by the receipt and ignored its rounding, which is up to 2.2 s late. A lease needs the other end: the send time, less 1 s.
- **Without publish times the earliest hit was forgotten** with each version, so the lease followed a schedule that every lagging miss moved later. It is now carried by whole periods.
  We did not keep it in `publishedBefore`: a provider whose phase drifts would have had every miss refuted, and stayed stale. For the same reason either cap takes at most 2 s.
- **A feed without a period never learned of lag from a refuted answer,** only from an older version, which polls 4.4 s apart hardly see.

| 60 simulated runs of 10 minutes (`lagging_replica_test.go`) | versions marked late, before | after | live, before | after |
| --- | --- | --- | --- | --- |
| period of 5 s, publish times | 2 | 0 | 96.1% | 96.1% |
| period of 5 s, no publish times | 18 | 7 | 95.8% | 95.6% |
| no period, publish times: refuted by arrivals | 147 | 96 | 84.8% | 69.0% |
| the same, and by `Date` | 147 | 90 | 84.8% | 64.6% |

Without lag the live fractions did not change, nor did any figure of `mainnet`, `blind` and `plain-rpc` at 500 tabs.
Of the 90, 54 are the first of their run, and the other 36 also came while no lag was known. Only two answers for every lease would prevent them, at a cost in live time to providers that never lag.
The 7 follow a slot in which no request found its version, so that the next hit was counted a period late. A margin of 1 s in place of 0.5 s before the earliest hit gained nothing.

## What no response shows

Each limit is a pair of executions with the same responses, byte for byte and at the same times. A peer must act alike in both, so it is either stale in A or late in B.

| | execution A | execution B | choice |
| --- | --- | --- | --- |
| 1. one unchanged answer without `as_of` | Version 7 is current at time t, and no replica lags. | Version 8 appeared at t - 3 s, and this answer is the first from a replica that is 4 s behind. | Stale, until the endpoint is verified. |
| 2. k answers in a row | The provider publishes at phase 2 s, and k requests at 1.5 s miss. | It publishes at phase 0, and those k answers lag. | Live from k = 3, or 2 for a lease that ends 5 s after the first of them. |
| 3. times 20 s behind `Date` | The clock of `as_of` is 20 s slow, and every answer is current. | Both clocks are right, and every replica is 20 s behind, as a delayed quote is. | Stale. |

Pair 1 holds after any number of current answers, and pair 2 for any k. So without `as_of` or a declared bound, no rule that is ever live for longer than the contract's shortest interval
is safe against every provider; a rule can only make the late mark need a rare event. `maxLagMs` states the bound. Users need it in both directions: 0 spares a single node the wait for verification,
and a higher value protects private and polled feeds, which have no mesh to verify their endpoint and cannot afford to wait for their own 256 answers.

In pair 3, `as_of`, the publish times and their intervals advance at the same rate in both executions, so no length of observation separates them. The device's clock cannot either: in B it agrees with `Date`, and
it does so in A whenever `Date` is right, as in the audit. 0.1.0 showed A live, and so also showed B live, 20 s outdated. A declared clock offset would be a guess that nothing can check, and we know of no real provider
that needs one. The audit's `recovery` check therefore fails whenever its provider's clock is over 5 s behind its `Date` header.

## Presumed to lag

The late marks above had one cause: trust was the default, and the evidence against it arrives after the lease has been used. The default is now the opposite for public feeds with publish times.
With a tenth of the answers 0.5 to 4 s behind, we estimate that 1 answer in 40 reveals lag. After 256 answers, an endpoint with 1 in 50 has passed with a probability of 0.6%.

The count is per endpoint. Neighbors' counts include the same answers, so they cannot be added: a peer takes the higher one, and goes on with answers that are later than its last. A count per tab would restart with each visit.

The price is high for a lone feed, and small for a deployment. A single feed is unverified for 21 minutes, and live for 35% of them in place of 85%. Only the 7 s after a publication are provable,
and finding the version takes 3 of them. In `plain-rpc` at 1,000 tabs, blind feeds were 1.0% stale in place of 0.08%, nearly all of it in the first 2 minutes after the warmup; all feeds together were 0.90% in place of 0.92%.

## Hits are dated like misses

`lagging_replica_test.go` counted only late marks, while the audit counts every lease that would allow one. By that measure a period without publish times was far worse than it seemed. Two invariants were missing:

- **Such a feed had no located phase.** Any two misses made a bound, and nothing made the schedule test it, so requests stayed 2 to 3 s after the publication and every second lagging answer renewed the lease.
  It now uses the three misses and the search of feeds with publish times, carried by whole periods. A hit counts for the next slot only from an eighth of a period before the earliest one; rounding had taken late retries for early hits.
- **A miss was dated by its request and a hit by its response.** Behind a slow server, a hit then did not precede the misses that it refutes. The search also aimed 250 ms before a receipt, which is after the request that it
  was meant to precede, so it never got its first miss: the audit's lone `slow-12s` feed was live for 36% of the time without any lag.

Lone tab, 10 minutes, responses of 0.2 to 1.2 s and 3 s one time in 30, a tenth of them 0.5 to 4 s behind (simulated, 300 seeds).

| contract | runs with a lease that is too long, before | after | longest excess, before | after | live, before | after | requests, before | after |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 s, no publish times | 110 | 3 | 2.32 s | 0.95 s | 95.4% | 97.2% | 139 | 141 |
| 12 s, no publish times | 30 | 0 | 2.29 s | | 91.3% | 93.8% | 60 | 62 |
| 2 s, no publish times | 100 | 2 | 1.58 s | 0.20 s | 95.0% | 96.5% | 328 | 340 |
| 5 s, publish times | 5 | 0 | 0.95 s | | 94.8% | 97.8% | 136 | 142 |
| 12 s, publish times (100 seeds before) | 0 | 0 | | | 80.8% | 93.3% | 57 | 62 |
| the same without lag | 0 | 0 | | | 68.4% | 94.6% | 54 | 58 |
| no period, publish times (before: the 60 runs above) | 54 of 60 | 1 | 3.24 s | 0.04 s | 64.6% | 34.6% | 125 | 125 |

The first invariant alone took the first row to 6 runs of 200; a margin of 1.5 s in place of 1 s before the earliest hit and the rule for the next slot gave the rest. Its 0.95 s is pair 2 with k = 2, on the first two answers of a run.
In the audit (`unreliable`, seed 203, real sockets) no lease of a lagging source was too long, against 519 before.

Tying the schedule itself to the hit's send time was a wrong guess: every first request then came too early, at 1.39 requests per update in place of 1.13.

## Sampled feeds

A sampled lease lasted for the period plus 5 s, and the docs defined a sample as the publication. The provider publishes whenever it likes, so the audit saw 43,112 oracle leases that were up to 1.84 s too long.
A sample now proves only its own time. The period still bounds requests. No default changed, because all of them are 2 s.

| period | live, oracle | live, HTTP without times |
| --- | --- | --- |
| 2 s and 4 s | 100% | 100% |
| 20 s | 23% | 23% |

These are 30 simulated tabs for 5 minutes, at one phase within the second. The last row is the price: `pollIntervalMs: 20000` used to look live, and now does not. `doctor` warns from 4 s on.

## A schedule that lagging replicas have moved

Three audits (`unreliable` 203 to 205) had leases of the feed without publish times that were up to 689, 220 and 231 ms too long. In the two that we traced, lagging misses had moved its requests 2.5 to 3 s after the publication.
Two more misses there set the bound, because the earliest hit could shorten a lease by only 2 s. In the core's test network 4 to 8 of 200 such feeds had a lease that was too long in 10 minutes.
That limit is now 3 s, which took 2 of 120 to 1. A feed whose phase has really moved pays with up to 1 s of each lease; we did not measure that.
Dropping a miss that both the earliest and the latest hit precede gave 5 of 200 against 4, so we left it out. A request at the earliest hit's phase would tell lag from a phase that has moved; we did not try it.

## A false proof of lag

At 58ebaf6 `plain-rpc.yaml` with 10,000 tabs was 8.8% stale, against 0.7% at f55af6e, although its provider never lags. We suspected the new rule for stalled responses. A trace showed two proofs of lag in warmup,
which gossip applied to the whole mesh for 10 minutes. Since 97f8f7d a member also restarts from the tree for a version that it already has, and `Adopt` took that for a new publication.
The request that had found the version then counted as a miss, so one feed's bound was 1 s too late. With that fixed, three seeds have no proof of lag in their first 100 s.

The run was still 6.1% stale at 6852a28, from a false proof 160 s after warmup. Every recipient of one blind feed's result dated its answer about 4 s back, although the version was under 2 s old.
So all its times were 3.8 s early, and so was the carried upper bound on the publication, which a true miss then contradicted. The copies had crossed a link that was 1.2 s old and had a measured round trip of 3.9 s. It counted as slow, and a slow link
dates each message as if it had been queued, without uncertainty. That is safe for lower bounds only. A message that seems over 1 s old now widens the upper bound by its age, and the run is 0.87% stale at e60be93. A batch's table has no such correction yet.
One false proof still costs every blind feed of an endpoint 10 minutes of short leases.
