# Reservations

All figures are **simulated**, from one run each.

**Not measured by itself:** asking for a reservation ahead of the due time, and what reservations cost in latency.

## Problem

`peak` at 150,000 tabs (25dcc962, seed 74121) bought one version of a blind feed nine times in the warmup, and the feed then waited 572 s for its limit.
We had guessed that it had several roots, each with a shortlist. We logged every listing, request and change of root in that run. The feed had **one root** throughout, which was new and congested:

| second | event |
| --- | --- |
| 50 to 55 | The root lists six members. Their messages take 1 to 4 s, and their own step is 0.4 s, because their own links are idle. |
| 53 to 56 | Four of them time out on those ahead, and each finds version 9. Each drops the others as silent. |
| 59 to 61 | All know of four or five requests, and each is first in a list of its own. Five poll, three of them within 0.12 s. |

In the first 72 s, 13 versions had seven requests or more. The rule then was that a member allows for one unseen request per silent member *ahead* of it, and declares the last two requests two steps ahead.
A member that has dropped the others has nobody ahead, and two steps are again a timeout.

A growth from 100 to 6,000 tabs in 25 s, with 1,500 feeds of which some go quiet meanwhile, shows the same in a minute of computing: up to 10, 13 and 8 requests on three seeds. The three versions over the limit in its first run
had one root at a time too. False roots exist, but they added one or two requests.

## Options

| option | verdict |
| --- | --- |
| A root that cannot show that it is the only one spends less | Not built. It would not have applied to the traced feed, and a blind feed needs four requests per version, so two shortlists already take all eight. |
| A root keeps its feed until it hands over | Not built, for the first of those reasons. |
| A step that follows the measured round trip to the root | Not built. It is a longer timeout, and the delay grows faster than it is measured. |
| A holder's permission before every request | Not built: a coordinator, and a round trip in every fallback. |
| **A reservation for the requests that could exceed the limit** | Chosen. With at most three requests counted, five members can pay at once and the sum is eight. Beyond that, a holder sends its ledger and admits one member at a time. |

It replaced three rules: the declared last requests, the wait for a confirmation, and the read after silent predecessors. A member that is first asks ahead of the due time, so the fifth poll of a blind feed is not delayed.

| most requests for a version | before | after |
| --- | --- | --- |
| `peak` at 150,000 tabs, seed 74121, the first 170 s | 9 | 6 |
| the growth above, three seeds | 10, 13, 8 | 7, 7, 7 |
| versions with seven or more in those runs | 97, 32, 18 | 1, 3, 1 |
| five members that each rank first, after four or five requests (`TestMembersThatEachRankFirstKeepTheVersionLimit`) | over 8 in 22 of 24 runs | in none |

## What failed

- A reservation that did not list its reader: the root dropped it as overdue, and it registered and asked again without end.
- Merging the reader's whole ledger. Each merge of two balances can move spending into a later bucket, which cost a stalled feed two minutes. Only the requests are merged.
- A member that went ahead after three refusals. One member of a group reserved again and again without requesting, and two others then paid together. A member that has kept others waiting now goes after them, and the way around a holder opens only after 10 s.
- Delaying all packets of the routers, the holders or the members in a mesh of 30 tabs never exceeded the limit, with either rule. The members' steps grow with those delays; the fault needs idle members behind a congested root.

## What stands in the way

Two routers that both take themselves for the root each give a reservation, and so does the second holder once the root is silent. Each then admits one request at a time against its own ledger, which the readers' ledgers complete.
That bounds the excess by the number of such routers, not by zero. It [happened](fixes/full-1-open-37-more-members-than-a-shortlist.md) at full size, and the rules have changed since.
