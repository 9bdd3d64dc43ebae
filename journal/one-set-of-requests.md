# One set of requests

All figures are simulated.

**Not measured by itself:** the single spacing rule, the single rule for unseen sides and the ids in updates, whose gains are stated as rules replaced and tests passed.

## The problem

A version's count of requests had seven forms: the ledger's entries, placeholders, a count in each update, an estimate in storage, and in batches an inherited count, an unseen count and a restored one.
An entry said how a request related to this peer's *current* version (new, same, older), and not which version it had returned. Wherever two peers disagreed about the current version, or one had restarted, a special case followed, and estimates had to be matched to real entries by their times.

The limit of 8 was also broken by design. A request without an answer stopped counting when the contract said that its version was replaced, and a failed one counted only after an answer had shown the stop. A feed that went quiet during an outage got 15 requests.

## The limit

A peer that has no answer cannot tell a feed that has stopped from one that publishes. So among all requests between two answers, at most 8 in 10 minutes can be made, and no rule does better.
After the request that found the version and two that show the failure to be the provider's, five are left. Equal ratios from 1.5 s to 5 minutes minimize the worst ratio of delay to outage, at 2.8.
With N feeds of one provider whose retries have different phases, the first success follows an outage of length t after about 1.1 t / N.

## The design

- A request is (id, time, cost, state, version key). Merging is a union by id, and no report takes a request out of the count.
- The same encoding is in results, replies, tables and storage. An update carries the requests of its version alone, still encoded, in 8 bytes for one, where the count took 1.
- The requests of replaced versions are folded into the 11 buckets of the balance. The whole window as a set would be 300 entries for a feed of 2 s, or 2 KB in each result.
- `Admit` returns a time and a reason. `Plan.Observe` returns an answer, the caller settles it, and `Plan.Schedule` reads the result.

| change, by itself | gain |
| --- | --- |
| failed and unanswered requests count | `quiet-during-outage` 15 to 6 requests per version, its batched form 10 to 5; the model of the plan keeps 8 in all 2,000 faulty worlds, failures included, where those with crashes and a stop were an expected failure |
| ids in updates and storage | no estimate is matched by time any more; the hang before a restart keeps its limit on 300 seeds |
| one spacing rule | replaces six: stalled providers with and without intervals, silent polls, lost requests, retries of stopped feeds, and failures charged afterward |
| one rule for unseen sides | replaces the stored split, the split history and the two counts of a batch; a side that leaves after 10 s is now covered |
| a batch probes with one feed | a group of 40 has 200 retries in place of 5, so it keeps its retry every 5 to 10 s |
| a withholding fetcher counts once | five such members no longer stop a healthy feed |

The price is recovery from an outage with few feeds: a lone feed resumed within 30 s of an outage of 3 minutes, and now takes 2 minutes.

From 47c5c39c to the end of 0.4.0, 3,641 lines of `ledger`, `fetch`, `batch`, `schedule` and `priority` were deleted and 8,706 added, without tests. The additions include streams, second fetchers and the order of priority; the commit of the set alone deleted 2,887 and added 2,572.
Fourteen expected failures of those packages are gone: K14, two of K15, two of K21, bill-5, final-5, three of final-6, quota-5, rejoin-3, rejoin-4 and resume-1.

## The model

`internal/core/ledger/model_test.go` has members without a plan, which make every request that `Admit` allows, under splits into up to six sides, outages, hangs, crashes, lost results and restarts from disks and updates.
It found one error that no other test did: a ledger built from an update had a later bound for the version's publication than the ledger that it merged with, and dropped that one's unanswered request. Of two bounds the earlier now holds.

## Six sides

A side that follows a feed makes two requests for the version at which the feed stops: one finds it, and only the next can show that it is the last. So at most four sides can follow one feed, and sides that cannot talk must agree on which from what they knew before.
Four members are such an agreement. A side of six has one of them with a probability of 52%, so popular feeds are at least 48% stale, and blind ones more.

| `six-sides`, 1,500 tabs, 10 to 60 s into the split | stale per 10 s |
| --- | --- |
| no anchors | 0.92 to 1 |
| anchors that pay 6 per request, by their side's share | 0.55 to 0.87: the surplus ends after 40 s |
| anchors that pay 4, since at most four sides do | 0.55 to 0.60 |
| the same at a later commit, where one side's estimate of its share is under an eighth | 0.62 to 0.67 |

Beside a large side, anchors would break the limit: a half has 4 requests, and three sixths with an anchor each have 6. So they apply only while the tracker shows small sides alone. The alternative, in which a large side leaves two requests for each absent anchor, would halve the limit of 31% of the feeds in an even split into two.

## Other draws

Most fault tests have a few fixed seeds. With `FETCHMESH_TEST_SALT`, several had passed by chance.

| test | cause | failures |
| --- | --- | --- |
| fetchers that crash in a row | a new holder ignored its readers' ledgers, and an announcement can reach nobody | 4 of 60 seeds, then 0 of 280 |
| a reorg in a split | the new head counted as a stuck replica's version | 12 of 128, then about 1 of 200 |
| five withholding members | a new member did not know whose results were missing | about half, then 3 of 24 |
| a paused batch after a restart | a member's wait for unseen requests restarted whenever it ended; a term of 4 minutes had hidden that | 2 of 3, then 0 of 4 |

## Items

The second part of the redesign was that an election owns a list of items, and an unbatched feed is a list of one. `listItems` is that list, and these rules run over it once for both kinds:
the need for a reservation, the end of a pause, slow requests, and the start and end of a split. One `completeFetch` handles a response.

The common reservation replaced a group's own count of unseen requests, with which five members that each ranked first made 9 requests for one version. `watchlists` at 1,500 tabs has the same p99 on three seeds, 3.3 to 3.6 s.
A group still makes early polls without a reservation while its ranks are agreed, because most of its requests name some feed that has had four.

**The code did not shrink.** That step removed 113 lines and added 136, and 77 lines of `fetch` still test for a group. About half of them are choices of policy, such as links, volunteers and calls. The others differ on the wire:
an unbatched result carries its record and plan, and each member computes the plan again; a group's result carries neither, and its table follows.
To remove those, a result must carry the items that it has changed if they fit one packet, and members must check an item's plan as they check a feed's. A group's own plan and ledger then reduce to a due time and a balance.
That was not attempted: it changes the path of every unbatched update, for an estimated 600 lines. An interface with two implementations would only have moved the tests.

## What failed

- **Retries with a random factor** came in waves: 12 feeds all retried 28 to 40 s into an outage, and none from 41 to 67 s. A fixed phase per feed in a geometric series has no gap.
- **A member that had failed yielded its retry** to devices that had not. The others took it for absent, the lists diverged, and three members then went at once, which used up the version.
- **Two hedges in a stall in place of three, with a request kept for the version that ends it,** took a hang of 20 s to 55 s.
- **Charging the other sides' whole allowance for any split** stopped healthy feeds for 9 minutes in 3 of 40 random split schedules: the charge met throttled requests after the split, or a side that had made none. Charging it after three failures within the split did the same to 12% of the watched time in one schedule. It now needs an overdue answer.
- **No forgiveness for a duplicate where the limit is 2** stopped a side of 35 to 40% for the rest of a split. It stays, and is the one case in which the model's bound can be exceeded by members that do not hear each other.
- **Pacing a blind group's single redirect** lengthened the mean interval that the pace came from: 0.44 requests per update, where at least 1 is expected.
- **The previous version's requests as entries** would have added 1.2 KB to a table of 32 blind feeds. They remain one number, which only the rule for lagging replicas reads.
