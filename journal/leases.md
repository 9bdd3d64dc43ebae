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
