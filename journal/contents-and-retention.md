# No content replaces another, and no clock deletes one

**Problem.** A holder kept one content per version, and chose it by times in the records. Eight known issues (history-3, queue-1, backups-2, K12, upgrade-10, admin-3, queue-2, soak-3) were each a pair of
executions with the same inputs and opposite right answers, so every rule for that choice deleted a saved content in one of them. The retention had the same flaw: revisions and publish times are wall clocks,
and a disk from a fast one made holders delete the latest version.

This replaces the fixes in `fixes/history-3-K6-record-2-later-fork.md` (the root's part), `fixes/upgrade-10-latest-version-beside-an-old-numbering.md`, `fixes/overloaded-get-returns-earlier-content.md` and `fixes/saved-event-for-withdrawn-content.md`.

## Contents

An entry's id has the content's digest in place of the revision. Replication, inventories and repair already worked on ids, so a second content needed no path of its own.
Deleted: the choice between contents, receipts, the root's judgment of returning forks, its raising of revisions and of the feed's clock, and the copies that overwrote a former holder's content.

| at a limit | outcome |
| --- | --- |
| evict the oldest content or version (as before) | a modified peer deletes a saved content by sending 8,192 others |
| no limit per version | a source whose version never changes fills the store for good, and an error by version has no bound |
| **refuse beyond 16 contents and 8,192 entries** | a flood can only keep later contents from being saved; chosen |

16 contents of the largest size are 4 MiB, under the 6 MiB from which a history counts as large. A holder that has refused a content confirms nothing for that number.

A refusal must still start the retention. The first draft deadlocked in a test: a history full of contents that nothing had superseded refused the one version that would.

## Retention

| option | outcome |
| --- | --- |
| each copy carries the run that it was restored from, and a version that was never restored supersedes by its time of arrival | arrival is an upper bound, and the rule needs a lower one. A paused fetcher or a queued copy arrives late with an old numbering. Reasoned, not built |
| **two times per version: stored by, and served after** | the second is the request time that every update already carries. Chosen |

A version is superseded by one with a higher id that was served after it was stored. Both times travel as ages, and a restart or a sleep forgets the second, except among the entries of one run.
Entries of earlier releases have no such time, so they stay until the feed's next publication. Three cases needed more:

- **A lagging replica on the side of a split with the higher epoch** gives a higher id, a later request and an older version. So a lower number or an earlier provider's time supersedes only after the retention, which exceeds the lag that fetchers allow for.
- **An orphan that outlasts the other content** would be confirmed as the only one. The contents of a number expire together, unless one was served after the other had been superseded. Without that exception a numbering that restarts more often than the retention would never expire.
- **Runs shorter than the retention** would each leave their last version for good, because the next run cannot order two runs. A large store rewrites those entries with the time at which they were superseded.

The root used revisions to skip the old versions of a returning holder. It now skips ids at or below the last that it has expired. That only saves copies: the holder keeps and serves them.

## `get`

A bare error without a confirmation breaks the second promise: the prototype had 11 violations in `peak` and 296 in `many-splits`. The error therefore carries the contents, and the promise is stated for the call by hash.
A confirmation lists digests, and each replica adds its own, so a reorged version ends in one round trip and not at the timeout. The timeout is 9 s: a new root needs 7 s, and the caller one more attempt. 7 s was not measured.

A call by hash, or for an oracle, ends at the first peer on the route that has the content.

## Measurements

Simulated, seeds 7101 to 7103, which were not used before. The new runs alternate probes by hash and by version. They are of the commit that made this change, which also has other work since 6a2397b.

| | `peak`, 300 tabs, 3 min | `peak`, 2,000 tabs, 3 min | `many-splits`, 60 tabs, 6 min | `islands`, 300 tabs, 5 min |
| --- | --- | --- | --- | --- |
| violations, 6a2397b | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 40, 43, 47 |
| violations, new | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 37, 39, 38 |
| mean upload in kbit/s, 6a2397b | 162.8, 164.4, 170.8 | 113.8, 111.8, 111.7 | 252.7, 240.7, 240.1 | 73.9, 71.6, 75.3 |
| mean upload in kbit/s, new | 162.5, 163.4, 171.0 | 112.8, 112.0, 111.6 | 242.6, 221.3, 229.2 | 74.4, 70.5, 75.3 |
| requests per update, 6a2397b | 1.128, 1.120, 1.112 | 1.119, 1.123, 1.119 | 0.772, 0.773, 0.763 | 0.977, 0.981, 0.974 |
| requests per update, new | 1.127, 1.118, 1.114 | 1.118, 1.123, 1.119 | 0.760, 0.776, 0.773 | 0.978, 0.972, 0.973 |
| p99 in s, 6a2397b | 1.14, 1.13, 1.11 | 1.33, 1.32, 1.27 | 7.0, 23.8, 7.0 | 8.0, 8.8, 8.3 |
| p99 in s by hash, new | 0.77, 0.73, 0.76 | 0.95, 0.95, 0.96 | 1.2, 4.0, 1.1 | 7.4, 7.7, 7.6 |
| unconfirmed calls by version, % | 0, 0.22, 0.34 | 0.39, 0.28, 0.45 | 6.0, 5.9, 7.4 | 1.4, 1.0, 1.2 |

The violations in `islands` are late or failed probes; that scenario has 4 s of latency, and its targets allow some.

## Tests without the rule

| mutation | fails |
| --- | --- |
| the later content replaces the earlier | the four tests of history-3, and those of queue-1, queue-2, backups-2, admin-3, floods and repair |
| a higher id supersedes, whenever it was served | the tests of upgrade-10, the deleted latest version of backups-2 and admin-3, and the stores of earlier releases |
| one unconfirmed content is returned as a value | the tests of K12 |
| a call by hash waits for a confirmation | the test of soak-3 |

Three tests of history-3 first passed the first mutation, because a relay or a former holder still answered. They now require the content on the root and both replicas.

## Reproduction scripts

Where a version has two contents, the scripts of storage-2, storage-3, storage-3b, history-1, history-3 and K1 now name the expected one. The error must list it, and `GetByHash` must return it.

## What remains

- A confirmation covers what the holders have. A content that no fetcher saw, or that has expired, is not among them, so a returning orphan can be the only content of an expired version.
- After a mesh-wide restart of a feed that nobody fetches, the last version of each disk stays until the next publication.
- Slow links (K12), a partition without a tracker (K10), a common pause (calls-6) and a flood that omits a holder still fail by hash. Their tests are expected to fail.
