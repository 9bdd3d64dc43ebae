# Streams

Figures are simulated unless they say otherwise. "Full" is `scenarios/streams.yaml` with fewer tabs, and "small" the same with 400 tabs, 280 prices and a warmup of 60 s. Latencies are p50 / p99 in ms.

**Not measured by itself:** the parts of each row of "Changes" and "Takeovers" that names several rules.

## Problem

Providers that push their versions bill by the message or limit the connections. Polling a feed that announces nothing costs up to 1.43 requests per update and adds half a polling interval.
One connection per group costs one request per update and no wait, but somebody must hold it, and an open socket proves nothing about freshness.

## Roofline

A version needs one trip from the provider and one to its root, 80 ms each, and then the tree. At 4,000 tabs the median is 443 ms for fast feeds, of which 86% is propagation. The cost cannot be below 1 per version that is received.
A takeover needs the heartbeat's timeout, which is 500 ms at best, and one round trip to open: the shortest measured were 620 ms.

## Design

| question | chosen | rejected, and why (not measured) |
| --- | --- | --- |
| where it lives | A group of batched feeds whose members run a `streaming.Term` in place of rounds. Enrollment, volunteers, tables and publication are the same code. | A flag in the round: a round ends with each answer, and a connection has many. |
| the count | The group has a balance only, and each feed's ledger lists the connections that may have received its version. | An entry per version: ten entries a second, for 10 minutes. |
| dating a message | The provider's time, or the n-th ping, or the fixed interval of heartbeats. | The time of arrival: a backlog would be live. |
| a successor's connection | Opened only when it is needed. | A standby connection: twice the bill. |
| the browser's socket | In the page, which has the credentials, the caps and the application's checks. | In the Worker: each content goes to the page anyway. |
| the signing proxy | An error. | It would need its own connection, merging and heartbeats. |

## Changes

| change | before | after | run |
| --- | --- | --- | --- |
| A version may be one period early, and the spacing is seven eighths of the period. A plain spacing kept the delay of the first one forever. | up to a period late | no wait | 12 tabs |
| Members that the ledger refuses stay a step apart, and a holder pays for a rival's connection. | 1.68 to 1.80 per update | 1.26 to 1.44 | two sides of 12 tabs, 5 minutes |
| A holder replaces its own connection for other feeds, a quarter of the limit is left for feeds that have left, and overdue versions pay for a connection in any deficit. | 10 and 11 requests for one version; once 3% of the time stale | 7 and 8; 0.02% | full, 2,000 and 3,000 tabs |
| A group has room for 10 versions a second, in place of 20. | fast 456 / 1,056 | 465 / 985 | small, one seed |
| The timeout is 2 s while the mesh grows, and at that time also for a busy holder or without a direct link. | 1,116 connections; up to 8 per version | 693; up to 8 | small, 8 seeds of warmup |
| A connection opens with at most the group's capacity, and the members of a holder that has lost register again. | 693; up to 8 | 645; up to 6 | the same |
| A contested connection is announced one step before it opens. | 9 per version (4,000 tabs) | 5 to 7 (1,500 tabs, 4 seeds) | full; the sizes differ |
| A quiet feed's notice names its next confirmation, and not its next version. | a tab stale for up to 14 s in 8 of 120 runs | never over 8 s in all, in 120 runs | 12 tabs |

With Chromium tabs and native peers on one machine, the peers showed the next version 0.9 to 1.4 s after the holder's process was killed.

## The limit of 8 by rule

The first design kept the limit by a reserve of four, and one version had 9 requests in a warmup. A log of every received version at 4,000 tabs showed why. Each group counted only its own connections,
and a feed was on those of up to three groups: its root changed every few seconds, each root chose a level anew, and a withdrawal reached only the members that the group's root listed.
Members of one group that did not hear each other also opened side by side. A version had up to four requests that none of its ledgers knew.

| option | result |
| --- | --- |
| a fixed group for each feed | It needs the number of feeds, because a connection has a limit. Not built |
| a permit of the group's root | It does not see other groups, and a takeover would wait for a peer that delivery does not need. Not built |
| dividing a version's 8 requests among the connections | A crashed holder never returns its part. Not built |
| **a permit of the feed's root** | chosen. Every connection publishes there anyway, so a member that cannot reach it loses nothing by waiting |

A permit costs a round trip, 0.2 to 0.5 s, so a holder delegates its own to two successors while the version has at most two connections. One root therefore sees or has reserved every request.
The rule assumes one confirmed root per feed, as polled feeds do. Any other root grants one permit per version, and only within half of the limit.

"Growth" is 300 to 3,000 tabs in 45 s with 606 feeds, one seed. The columns 2 to 4 count the versions that were received that often, and "most" includes abandoned requests. Both include the warmup.

| growth | 2 | 3 | 4 | most | per update | stale |
| --- | --- | --- | --- | --- | --- | --- |
| before | 892 | 41 | 4 | 6 | 1.078 | 0.019% |
| with `unsubscribe`, and without permits | 312 | 50 | 9 | 5 | 1.025 | 0.025% |
| with both | 187 | 8 | 4 | 4 | 1.026 | 0.032% |
| with permits, and a new connection for each change, as on server-sent events | 781 | 195 | 27 | 5 | 1.060 | 0.082% |

Unsubscribing saves the money, and permits bound the tail. With members that are made to count nothing, a version cost 23 to 75 requests without the root's count, and at most 8 with it.
A warmup from one tab to 100,000 had at most 4.

**The price** is in reloads, when most roots are new. With all 300 tabs reloading in 20 s, three seeds were stale for 1.0, 3.1 and 1.3% of 70 s before, and are for 1.9, 3.5 and 1.9%.
Giving that one permit only to roots that have finished their lookups made it 3.9, 4.9 and 2.0%.

## Takeovers

| change | before | after | run |
| --- | --- | --- | --- |
| Permits and `unsubscribe`. | fast p99 1,101; longest delay of a price 55 s | 1,097; 5 s | full, 4,000 tabs |
| Members with a link to the holder rank first, the second waits half a step, and heartbeats come every 100, 150 or 350 ms with a timeout of three. A third of the fast takeovers had waited a step or two for a listed member that did not act. | gaps of 0.74 to 1.67 s; fast p99 1,097 | 0.53 to 1.08 s, and one of 2.09; 941 | the same, another seed |
| A confirmation announces the next in 2 s, and not 3, so a watcher repairs its tree in time. | a stale second in 6 of 64 runs | in none of 48 | 12 tabs |
| A probe names one feed from the second failure on, and a group of ten backs off to 12 s. | stale 40% of 150 s | 30% | outage of 40 s, 300 tabs |

## The deployment's cap

A group earns one request per threshold of watcher-seconds, and closes its connection at a deficit of twice the cost of opening it. Unsubscribing feed by feed would order them better, but pays a request for each version that it wants.
With a cap of 900 a minute on 2,190 versions, two seeds paid 858 and 865 a minute, where they had paid 2,250. Single minutes were up to 9% over. Reporting a request's value when it is made, and not when it is made up for, let the controller forget the closed groups, and one seed then used 76% of the cap.

## Failed attempts

- **A hand-over for each new list of feeds.** It has no gap, but the successor's table differs, so it hands over again, and in a congested mesh several members open. Each connection delivers every current version once more.
- **Short heartbeats to one successor.** In a quarter of the takeovers it was dead or had no direct link, and the next waited 2.5 s. Two get them now.
- **Counting a permit as a request.** Needless takeovers ask for permits and then give way. They used up the limit of 2 feeds in 2,000 in a warmup to 20,000 tabs, which stayed stale to the end. An unused permit now expires.
- **Reserving four requests after every publication.** A side with five sevenths of the share then had none to grant, and a takeover among real peers took 6 s.
- **Early probes on a connection that cannot be extended.** The probe's version had too few requests left for a replacement, so the other feeds moved to new groups.
- **A cap on the deficit.** A group that had spent its allowance while the mesh grew could not open again for 10 minutes, although its overdue versions would have paid.

## What remains

- Two confirmed roots of one feed each grant up to the limit, until a publication or a request brings one the other's count.
- In a mesh that grows tenfold, a feed can wait 25 s for its first version while it moves through full groups.
- Pyth Pro can unsubscribe only from a whole subscription, so it takes a new connection, as Hermes does.
- The p99 of `streams.yaml` is mostly the tree's depth. One takeover of a feed with thousands of watchers moves it by tens of ms.
- `stream-on-larger-side`: with 24 or 25 of 34 tabs, a side measures a share of 0.62 to 0.70. A version then costs it up to 1.6 and earns 1.46, so it needs a reserve for a new connection (`AdmitStream`).
  With three feeds of 6 s in a young mesh, it was stale for over 20 s in 5 of 12 splits of 40 s that followed one of 16 s. The audit saw 79 s on real sockets. No change was tried, because the reserve protects the bill.
- The audit once saw a takeover of 18.6 s after a pause of a holder that was also the feed's root, 3 s after three peers had restarted. Stopping the holder and the root for 11 s gives 1.1 to 2.4 s on 12 seeds, so it is not reproduced.
