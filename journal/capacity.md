# What gives way on a full peer

## Problem

One limit of 8,192 covered watched, relayed and held feeds, and in the store the largest history gave way. Old feeds blocked new ones for good, and a visitor could evict saved versions.
Ids are free and origins are not authenticated, so a holder cannot tell an invented feed from a real one.

## Decision

Three limits that do not affect each other.

| state | limit | gives way |
| --- | --- | --- |
| watched feeds | 8,192 | never |
| state for other peers: subscriptions, rounds, tables, records outside the store | 64 MiB, with 8 KiB per feed | that of the neighbor with the most, the feeds with the oldest updates first. A link is the one identity that is known. |
| held versions | 96 MiB and 12,288 feeds | only feeds without a version in the retention. Otherwise the new version is refused, and so is not reported saved. |

Refusal alone would let one burst of feeds stop all saving for 11 minutes, and a model's test with 1,000 order books did that in plain use. So the store has three levels.
Histories over 6 MiB and copies of idle feeds stop at 84 MiB, first versions at 90 MiB or 11,264 feeds, and the rest is for feeds that have offered a second version.
A restored feed's age is only a lower bound, and a directory of the previous release can be full, so restored feeds whose records are old by the wall clock give way too, down to 84 MiB and 8,192 feeds.
At first every restored feed did, which lost saved versions ([replica-5](fixes/replica-5-restored-eviction.md)).

Inventories and queries say whether their history is idle. An idle one displaces nothing, so two full holders do not copy in circles.

## Options

| option | why not |
| --- | --- |
| least recently used, for everything | 1.5 MB of invented feeds evicts every saved version. |
| watched feeds evict unwatched ones | A subscription is as easy to invent as a record, and replicas do not know the watchers. |
| older feeds evict newer ones | A visitor waits 10 minutes, and one old large feed starves every new one. |
| the largest history gives way, down to a guaranteed size | Invented feeds still shorten a real feed's retention. |
| a quota per origin | The origin of a routed message is whatever its sender writes. |

## What remains

A visitor that sends two versions of each invented feed can fill a holder. New versions are then not saved there until 11 minutes after it stops; they are delivered, and nothing saved is lost.
