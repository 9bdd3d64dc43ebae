# What `get` without a hash can return

All figures are simulated.

## Problem

The call returned a value once a root had confirmed that the version had one content. [Root checks](two-roots.md) tried to prove that from the silence of all other holders. No such proof exists: routers that have crashed and routers that have
saved a replacement behind a cut send the same packets. The call returned replaced contents (`distant-bridge`, `claimed-share`, and all that assumption U15 excused), and still failed for 3 to 62% of the calls under churn, after 9 s.

## Options

| rule | result |
| --- | --- |
| Flood the check over the whole mesh | Not built. It closes `distant-bridge` only. |
| A source without `hasReorgs` has one content per version | Wrong after a restart of the numbering, which no source declares: 13 of 13 seeds in a trial by a reviewer (a model). |
| A value only for oracles and sources without versions | No wrong value, and no value for any price feed with `version`. |
| The same, and any content whose publish time lies on the caller's line of one version per period | Not built. It would serve versions that the caller has missed, but 100, 100', 102 is on that line too. |
| **The same, and any content of the caller's own sequence** | Chosen. |

## The sequence

A watcher of a source without reorgs remembers a 32-bit fingerprint of each of its last 128 displayed records, while each has a higher version than the one before, and the contract leaves no time for a publication between the two.
It has then seen every publication since, so none has reused a number. The call also waits until the displayed record's lease starts after the call did, so that no publication is still on its way. This rests on the assumptions of the lease, and on no new one.

`TestGetReturnsNoReplacedContentUnderRandomCuts` draws cuts with a bridge anywhere, pauses, crashes, restarts of peers, reorgs, restarts of the numbering with and without a jump, and sources with and without signatures, times and a period.
It fails for any value that the provider had replaced when the call began, fetched or not. In 3,000 draws, 74,719 of 843,748 calls returned a value, and none was wrong. Nor was any of 50,954 values in 2,000 further draws on later code.
Without the condition on the time between two records, 8 of 100 draws have a wrong value.

Without publish times, one request per period leaves room for a second publication about every tenth step, so such a sequence stays short. With irregular intervals it is shorter still.

Two fetchers can give two contents of a source without versions the same millisecond. Neither replaces the other, and the call lists both if its first holder has both.

## The list in the error

The confirmation remains, but only ends the search. Calls for a replaced version whose saved replacement had a connected holder throughout, under random cuts:

| a call without a confirmation | calls | lacked the saved content | p75 / p99 of all calls |
| --- | --- | --- | --- |
| 0.4.0, whose root checks also withheld `saved` | 23,478 | 1 | 9.0 / 9.1 s |
| waits 9 s | 23,849 | 41 | 9.0 / 9.6 s |
| searches twice after a holder's answer | 23,963 | 42 | 3.1 / 9.0 s |
| also no confirmation beside a closer router without a working link | 48,500 | 26 | 3.1 / 6.1 s |
| the same, and every search floods | 48,504 | 25 | 3.1 / 6.1 s |
| **without that flood; a second root reports its forks around itself** | 47,713 | 23 | 3.1 / 6.0 s |

Flooding both searches left 18 of the 41 misses in the nine failing draws of 1,500, at twice the cost, and was not kept.

The rest are two roots without a link to each other (`second-root`). The last change removed one seed's 19 cases, but other draws have others, so its gain is within the noise.

## Share of the calls that return a value

Each probe is a random tab's call for a random saved version, so in a large deployment the caller has seldom watched the feed.

| scenario | 0.4.0: value; p50 / p99 | now |
| --- | --- | --- |
| 20 tabs that all watch 4 periodic feeds, 3 seeds | 100%; 0.4 / 0.7 s | 75%; 0.2 / 0.7 s |
| `redeploy`, 300 tabs, 3 seeds | 97%; 0.6 / 9.0 s | 2%; 0.6 / 3.0 s |
| `short-visits`, 300 tabs, 3 seeds | 58%; 5.4 / 9.0 s | 2%; 2.4 / 5.0 s |
| `short-visits`, 30 tabs, 6 seeds | 38%; 7.7 / 9.0 s | 5%; 2.7 / 5.7 s |

At 30 tabs, where the probes' searches are a large part of the traffic, 12 seeds had 8.6% of stale time before and about 10% after, and saved 93.2% and 94.2% of the versions. The trial that stopped at the first holder had 4.3%.

## Beside release 0.4.0

Its roots still flood checks. A new router answers at once that the check is incomplete, so such a root saves without the timeout of 7 s and confirms nothing. A root that had passed its check earlier would go on confirming,
so a new root sends its routers of that release a check when its replicas change. A query has a flag that 0.4.0 lacks, and without it no new peer starts or passes a confirmation.
On real peers, five of 0.4.0 and two to four new ones, with a crash, all 201 versions were saved, in 0.5 s at the median and 5.3 s at most. None of 540 calls returned a replaced content or lacked a saved one. Most calls of 0.4.0 ended in the error after 9 s.
A caller of 0.4.0 whose root and replicas are all of 0.4.0 still has that release's two bugs.
