# Streams

Figures are simulated unless they say otherwise. "Full" is `scenarios/streams.yaml` with fewer tabs, and "small" the same with 400 tabs, 280 prices and a warmup of 60 s. Latencies are p50 / p99 in ms.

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
| A declared period no longer spaces the publications. It kept the delay of the first one forever. | up to a period late | no wait | 12 tabs |
| Members that the ledger refuses stay a step apart, and a holder pays for a rival's connection. | 1.68 to 1.80 per update | 1.26 to 1.44 | two sides of 12 tabs, 5 minutes |
| A holder replaces its own connection for other feeds, a quarter of the limit is left for feeds that have left, and overdue versions pay for a connection in any deficit. | 10 and 11 requests for one version; once 3% of the time stale | 7 and 8; 0.02% | full, 2,000 and 3,000 tabs |
| A group has room for 10 versions a second, in place of 20. | fast 456 / 1,056 | 465 / 985 | small, one seed |
| The timeout is 2 s while the mesh grows, and at that time also for a busy holder or without a direct link. | 1,116 connections; up to 8 per version | 693; up to 8 | small, 8 seeds of warmup |
| A connection opens with at most the group's capacity, and the members of a holder that has lost register again. | 693; up to 8 | 645; up to 6 | the same |
| A contested connection is announced one step before it opens. | 9 per version (4,000 tabs) | 5 to 7 (1,500 tabs, 4 seeds) | full; the sizes differ |
| A quiet feed's notice names its next confirmation, and not its next version. | a tab stale for up to 14 s in 8 of 120 runs | never over 8 s in all, in 120 runs | 12 tabs |

With Chromium tabs and native peers on one machine, the peers showed the next version 0.9 to 1.4 s after the holder's process was killed.

## Failed attempts

- **A hand-over for each new list of feeds.** It has no gap, but the successor's table differs, so it hands over again, and in a congested mesh several members open. Each connection delivers every current version once more.
- **Short heartbeats to one successor.** In a quarter of the takeovers it was dead or had no direct link, and the next waited 2.5 s. Two get them now.
- **A cap on the deficit.** A group that had spent its allowance while the mesh grew could not open again for 10 minutes, although its overdue versions would have paid.

## What remains

- A feed that has left stays on its connection, because a declaration has no way to unsubscribe. That is 1 to 6% of the versions in the first minutes.
- Two lost heartbeats in a row open a needless connection: about one in 4 minutes at 2% loss.
- Members that cannot hear each other count separately, so the limit of 8 rests on a reserve of four while a mesh doubles every 5 s.
- A takeover skips the versions of fast feeds, and repeated crashes empty a shortlist faster than volunteers fill it. Those takeovers of 2.5 to 3 s are the p99 of fast feeds.
