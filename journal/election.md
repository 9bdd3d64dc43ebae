# Who fetches: open sortition, shortlist or claims

This is the root-led election of release 0.1.0. [leader-free-election.md](leader-free-election.md) replaced it.

## Problem

The [baseline](baseline.md) pays 4.9 requests per update, and no tuning gets it under 1.8. [sortition.md](sortition.md) explains why.

## Options

All three draw the same ticket: SHA-256 of peer id, feed, version, last content hash and attempt.

- **Open.** A ticket under the threshold pays.
- **Shortlist.** A ticket under the threshold registers, for about 2 minutes. The five members rank their tickets every round, and the lowest pays.
- **Claims.** The same with a term of one round: after each version, watchers under the threshold claim the next one, and rank themselves from the root's echo.

Simulated, 3,000 tabs, 3 minutes, seed 5. The standing pull is used unless noted.

| election | requests per update, prices / all | most for one version | prices p50 / p99, ms | stale | upload, kbps | tabs that paid | fetchers per feed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| open, announce then pull | 3.82 / 3.80 | 26 | 2,355 / 6,311 | 10.1% | 168 | 3,263 | 12.1 |
| open | 1.94 / 2.04 | 20 | 884 / 4,727 | 7.3% | 120 | 3,178 | 9.9 |
| claims | 1.004 / 1.116 | 4 | 522 / 1,112 | 0.05% | 89 | 2,973 | 7.9 |
| shortlist | 1.003 / 1.116 | 4 | 534 / 1,114 | 0.05% | 80 | 2,653 | 5.5 |

With a fifth of winners crashing (`winner-crash.yaml`):

| election | requests per update, prices | most for one version | prices p99, ms | upload, kbps |
| --- | --- | --- | --- | --- |
| open | 1.85 | 37 | 5,071 | 147 |
| claims | 1.020 | 5 | 1,826 | 122 |
| shortlist | 1.020 | 5 | 1,885 | 114 |

We expected claims to lose on latency, since a new fetcher has no warm connection or direct link. It does not: 2 s is enough to open both. It loses only on upload (12%) and on connections created (52% more),
which browsers ration. The shortlist is the default and claims stays behind `Config.Election`.

No tab keeps the role. With the shortlist, 2,653 tabs paid in 3 minutes, and the busiest fetcher of the median feed made 31% of its requests. A feed with one watcher necessarily has one fetcher.

## Fallbacks

A fixed step must outlast a slow response: a lost TCP segment alone adds 360 ms, on 4% of requests. Instead a fetcher reports every 400 ms while its request is open, and fallbacks leave their question at the root, which
answers one at a time. So a crash costs about 550 ms and a slow provider costs nothing. This gives the root more say than a pure echo: it decides when the next rank may go, though never who that is.

- Order books first cost 1.38 to 1.52 requests per update, because the fetcher stopped reporting while its 20 KB result was still uploading. A report for that brought them to 1.05 to 1.13.
- A fetcher that corrupted its results asked again, was first in rank again, and stalled a feed for as long as it misbehaved. The root now drops a fetcher that it did not hear from.
- Dropping was not enough. In `misbehave.yaml` at 300 tabs, seed 3001, three forgers were the whole shortlist of a feed with six watchers. Each registered again when dropped, so the root never called for volunteers,
  and they bought one version 9 times. A member is now excluded after two turns without a usable result; one is tolerated, because an honest member repeats a lost report without paying.
  Over 48 seeds, runs in which a version was bought 7 times or more fell from 15 to 1, and requests per update from 1.180 to 1.156.
  It did not shorten the worst wait, which is still about 100 s in most runs, in the phases with replaying and withholding tabs. Those tabs show stale; [delivery.md](delivery.md#misbehaving-relays) has the causes.
- Nothing bounded the number of fallbacks, because we took many crashes in a row for too unlikely. `winner-crash.yaml` at full size has about 14,000 crashes, and with seed 5001 two versions were bought 9 times,
  one of them by a blind feed whose three polls each lost winners. Earlier seeds had reached 7, which we had read as a margin. The root now counts turns, and stops at 8 until the version must have been replaced.
  With 12 winners crashing in a row, a test went from 13 requests for a version to at most 8. The count is lost when the root changes.
  A review then found that a winner that unsubscribes or closes during its request was not counted either: 12 in a row bought a version 13 times. Such a turn now counts.
  A winner that the root drops for an unresponsive link still pays too. With up to 14 winners leaving in a row while the delay rose by 0.5 s, 32 of 200 runs exceeded 8 requests; with that turn counted, none does.
  **Counting every such turn was wrong:** most dropped winners have crashed. After 8 crashes in a period of 5 minutes nobody had paid, and the next version came 60.4 s late, against 0.4 s.
  Dating the turn at the drop, or counting it only within 20 s of the due time, removed the stall and brought back 9 or 10 requests. We count it up to the fourth turn without a result, which leaves a gap beyond that.
  Dismissing the dropped winner over another route might close it; we did not try.

## Rounds that expire before an answer

`peak.yaml` at full size, seed 1, at commit 17518ab, had one price feed 95.3% on time against a target of 97%. Nobody bought it for 56 s, although it had a confirmed root and five members.
We guessed the backoff for feeds that stop changing, and a trace showed no request at all. While the mesh grew, claims took 1.3 to 1.8 s to reach that root, whose queues were empty; we infer that they wandered around a gap in the tables.
A member of an overdue round must ask before it pays, and names the round. The root waited 1 s for that, then began another round, so every ask was one to three rounds behind. It ended when a closer router joined.

| option | verdict |
| --- | --- |
| accept an ask for an earlier round | rejected: an expiry also empties the shortlist, and the round's id is what shows that the member has seen the last result |
| a timeout from the claims' measured transit | rejected: it misses a slow route from the root, as under [congestion](congestion.md) |
| double the timeout at each expiry, up to 4 s, until the next result (chosen) | the first expiry, the usual one after members crash, is as early as before |

Any change to the core gives a different run, so a passing seed 1 would prove nothing. We replayed the failing run and enabled the change at 78 s: the feed was bought again at 80 s, not 123 s.
We had seen the same expiry in overloaded meshes of 30 tabs, and had taken it for a mere symptom.

## Stalls and duplicates after faults

| symptom | cause | change |
| --- | --- | --- |
| After 12 winners had closed, live members never reached their attempts. | A volunteer joined and resigned every 1.3 s, and each resignation restarted the steps of all members. | It restarts only those of the members behind it. |
| Tabs under a stand-in root were stale for 10 s after the old root had resumed. | The stand-in looked for a closer router only every 20 s. | It also looks when it calls for volunteers. |
| A request came 0.4 s after a 429. | Two results for one round had different due times, and each peer kept the first. Half of them then ignored the next result as premature. | All take the later time, and an announced failure of a failing feed is never premature. |
| A member missed another's announcement. | A resumed member had dropped it as overdue, and ignored lists that named it for 90 s. | A peer that has missed a round forgets its removals. The root relays an announcement to all if the sender's list differs. |
| In `field.yaml` a phone was on over 40 shortlists. | Feeds with few watchers call everyone. | A congested tab resigns down to 8. At 1,000 tabs the highest upload of a 500 kbps phone fell from 379 to 204 kbps, and the worst feed rose from 87.6% to 96.4% on time. |
| One request stood in a ledger eight times, and the feed stopped for 10 minutes. | An overspending peer sent each recipient the result under another id, and the ledgers merged after a split. | A new version's request that was neither announced nor in its sender's ledger gets one id, derived from the version. |
