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

A tab that polls for itself at a fixed interval cannot repeat a request, and two responses 4 s apart leave it live for a quarter of the time. It keeps the first rule.

The price is stale time while a feed learns its phase. The contract allows a block anywhere in 4 s, so a miss at 3 s into the slot proves only that the next slot starts no earlier than 1 s before its true time.
One late answer may extend that lease by a quarter of the jitter, which is the wait for the retry. That is wrong only if this answer and the next both lag and the version was earlier than any seen before.

Stale time in `mainnet` was 0.100 at 2,000 tabs while each feed learned alone, and 0.058 with shared phases and requests fitted to the lease; the empty slots cause 0.043 of that.
A single chain feed is live for 64 to 78% of its first 2 minutes and always after that (simulated, 4 tabs). If every second response is from a stuck node, it stays stale most of the time: the ledger has no surplus to find the phase.
Repeating those requests sooner raised its live time only from 5% to between 9 and 34%, and was not kept.
