# Gets and copies under churn

All figures are simulated.

**Not measured by itself:** aligned inventories, and asking one former holder for each version.

## Problem

`short-visits` at 30 tabs had 9 late or failed calls of `get` in 10 seeds. A trace of every attempt showed that they reached a holder, whose answer never left. The mesh was congested, and `Get` was its most frequent message: 264,000 in five minutes, or 60 per call, where a call needs about four. Without any calls the stale time was 7.8%, and with them about 11%.

## Changes

Each row adds to those above it. The runs have 6 to 12 seeds, and violations come in bursts, so single counts are noisy.

| change | cause | violations / seeds | stale | messages, thousands |
| --- | --- | --- | --- | --- |
| before | | 9 / 10 | 10.3% | 264 `Get` |
| A reply of a few fragments goes first. | Requests of one packet may exceed the window, and so kept it closed for the replies. | 9 / 10 | 10.0% | |
| A call that has a content searches once. | Under churn every table counts as damaged, so calls that only waited for a confirmation swept and flooded. | 2 / 10 | 7.6% | 164 `Get` |
| Old versions travel several to a message. | Each took a packet, an acknowledgement and a descriptor. | 9 / 6 | 7.7% | 43 to 20 `Store`, 52 to 39 `StoreAck` |
| A delayed link counts with an eighth of the window. | One relayed link held all of it for 12 s, with an idle uplink. | 1 / 12 | 7.2% | |
| The window's interval follows the round trip. | Above 320 ms it could shrink but never grow, and stayed at 8 KB. | 0 / 12 | 7.6% | |

Later, inventories were aligned so that they share packets, and a new root asks one former holder for each version. In the core's test network that took a change of two holders from over one packet per version to under one. The two were not measured apart, nor apart from other changes in the scenario.

## Unconfirmed calls

Counting the reasons at the root showed two that churn alone causes. A root started its 7 s again whenever one replica left, although the other replica has whatever was saved without the root. And the links of departed tabs stay for 35 s, so "a third of the links are silent" held all the time.

| 300 tabs, 2 seeds | calls by version that end unconfirmed |
| --- | --- |
| before | 19.2% |
| one answering replica is enough | 17.2% |
| only links that fell silent in the last 7 s count | 10.5% |

The rest meet a root that is under 7 s old or still copies, or a share under three quarters. The last is forced while a version can have several contents: another side may have saved one.

The random test of restarts and reorgs then returned one wrong content in about 970 runs, from a root that was caught up by the old rule too. A restarted router, closer to the feed, had links to two peers only for 7 s, and saved a replacement on them. The old root and its replicas were dialing it all that time, so a confirmation now stops at a holder that is linking to a closer router. Two roots that know nothing of each other, with no common replica, remain undetected.

On 12 real peers, of which a third were killed, paused or offline at any time, 80% of the calls by version still ended unconfirmed (measured). None was late or wrong.

## Three tabs

Two tabs that were copying their history were congested, and so refused the third for up to 18 s. Over 12 seeds of three tabs with short visits, admitting it raised the saved versions from 95.5% to 96.3%. Reporting older versions as saved after a change of root gained nothing. Seven further seeds save 95 to 99%, except one with 79%: one tab holds most long polls there, and their publications fill its uplink and its queue.

## What failed

- **Sending every interactive packet while the uplink is idle.** It put 100 KB into links whose own congestion windows were the limit: 3 violations in 10 seeds, against 0 in 6 without it.
- **A smaller share for old copies.** Three times as many calls found no holder left. Without any copies it was 11 times as many, and their searches raised the stale time to 12.9%.
- **Counting a peer as congested whenever its queue is old.** No gain.
- We first suspected the routes and the known holders. They were right in every traced call.

## What remains

- On 16 new seeds, two had one late call each. One was a holder that waited for links which it already had, and is fixed. In the other a fast tab had put 75 KB, or 6 s, into its one slow link to the only holder, before any delay showed.
- A newcomer whose only router crashes needs about 7 s for another over a slow path, so a call that starts just then is late.
- Random split 41008 was a gap in the test: the caller had no link and no tracker, because of two overlapping partitions.

## The late calls that remain (`slow-leaf`, `late-confirmation`)

With the [root check](two-roots.md), 1 of 15 new seeds of `short-visits` at 30 tabs has a late call. Traces of it and of a seed with three showed these states, and no fault of the retries:

- A leaf on a path of 250 ms loses its three routers within a second. It notices that after 2 s, has its offers at the tracker 3 s later and links after 3.5 s more, so the first answer comes after about 10 s.
- Only about 7 of the 30 tabs are routers, and they are congested. A leaf then has no router for 20 s, or a sole holder has tens of kilobytes in flight on each link.

| attempt | outcome |
| --- | --- |
| A stalled leaf asks the tracker once one link is silent and the others are unheard | 9 of 150 runs with a late call became 6, and most of the same calls stayed over 10 s. Not kept. |
| A congested router admits leaves in a mesh of under 24 routers | 3 violations in 5 seeds became 1, in another seed, with the same saved and stale fractions. Not kept. |
| The same, and it invites phones | The stale time rose in 4 of 5 seeds, in one from 21 to 40%. |

Random splits 63024 and 52010 pass at 474996e3, with other draws and no fix. In 63066 the caller is behind a symmetric NAT, and has no working link from before the call until its end.
The call that takes 10.8 s in `fast-reload` was not traced.

`TestJoinedCallerRetrievesAfterAPartitionThatEndsWithoutTheTracker` fails at 4 of 24 salts, each time with an unconfirmed call that has the content, which the promise allows.
The sides merge 15 s after the tracker returns, the claim takes 15 to 21 s more, and the root then waits 7 s. Counting the claim toward that wait would remove most of it, but only the longest claims are known to cover it.
