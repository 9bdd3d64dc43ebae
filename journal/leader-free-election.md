# An election with no leader

## Problem

Up to commit 6051d33 (release 0.1.0) a feed's root admitted members, started each round and granted each fallback; [election.md](election.md) records that design.
Replacing the hash by round-robin changed no figure. A root that was slow made its feed late, a modified one could make members pay without limit,
and each side of a split had a root that paid.

## Decision

The state of a round (shortlist, plan, lease evidence, ledger) travels from each fetcher to the other members and the three holders.
A member announces its request before it sends it, and computes the next round with pure functions, which every receiver repeats.
No message gives a permission. A message can only add a name to a shortlist or a cost to a ledger, or make its own sender wait.

| question | tried | chosen, and why |
| --- | --- | --- |
| how fallbacks know that a request is open | a fixed step that outlasts a slow response | an announcement. A lost TCP segment adds 360 ms to 4% of requests, so a fixed step is either late after a crash or pays twice |
| length of a step | a constant | 2.5 link round trips, or the measured transit of announcements. A sample is capped at the current step, so one slow member does not lengthen it for all |
| what the ticket hashes | with the attempt number | without it. A peer that could name the attempt could try values until its victim ranked first |
| who lists a volunteer | the root | two holders, then the volunteer's own message to the members. See below |
| whose failure stops a feed | the first | a second device's, or a third if the provider has served none of them. A count of plain failures let two tabs with a bad key stop a feed |

## Both elections

Simulated, 3,000 tabs, 3 minutes, seed 21. The departure crashes 90% of the tabs within a second.

| | root-led, 6051d33 | leader-free, a731b67 |
| --- | --- | --- |
| `peak`: requests per update, all / prices | 1.117 / 1.003 | 1.130 / 1.013 |
| `peak`: prices p50 / p99, ms | 506 / 1,006 | 463 / 1,019 |
| `winner-crash`: requests per update, all / prices | 1.133 / 1.019 | 1.178 / 1.067 |
| `winner-crash`: prices p99, ms | 1,779 | 2,183 |
| departure: stale time in each 10 s after it | 12%, 9%, 2%, 1% | 16%, 92%, 99%, 39%, 5%, 0% |
| departure: most requests for a version; late `Get` calls | 7; 0 | 5; 1 |

The second column also has [few routers](routers.md), the new [trees](trees.md) and a STUN round trip in every connection. With the old trees the new election had 577 / 1,109 ms and 101 kbps against 76.
Recovery from the departure is slower by design: the survivors cannot tell it from a split, and wait for their [share](shares.md).
The root-led election is cheaper and faster under crashes, because one peer that hears everyone can answer at once.

The cost of having no leader is traffic: a round sends an announcement and a result to seven peers, where the root needed about three messages.
At 1,500 tabs and 2,000 feeds that was 6 packets per second and tab (80 to 110 kbps). It depends on the number of feeds, not of tabs, so its share falls as the mesh grows.

## Failures

- **A modified root made 191 requests for 120 updates.** We had assumed that a holder's list is harmless, because the ledger bounds the sum. The ledger's bound is 1.46 per update, and the target is 1.25.
  The root told each volunteer that it was the only member, so several ranked first at once. Four rules brought that to between 128 and 141:
  a name that only another peer has given is not ranked; an unranked member waits two steps and reads the holders first;
  ranks come only from the result of a fetcher that was entitled to the round; and a volunteer tells the members itself, because relayed registrations had overflowed their lists.
- **One version was bought 9 times** with winners that closed during their requests. The announcement had not reached the newest members, and a resignation could overtake it.
  The first holder now relays announcements to unranked members, a resignation names the request that it abandons, and after two requests with no result the ledger keeps one in reserve.
- **Two members had the same attempt time**, one unranked and one deferred. The property test over random shortlists found it; no scenario had.
- **Feeds stalled for 9 minutes** under crashing winners. Merging ledgers took the least income of all peers, so each missed update was lost to all, and a debt stayed until it left the window.
  [ledger.md](ledger.md) has the fix.
- **One version was bought 11 times** in `mainnet.yaml`, by members that were all leaves. Each named its router closest to the feed as its gateway, which was the root for all of them, so one failure cut them off from each other.
  A member now names its farthest router, and the root relays the message of a member whose gateway has changed. Requests per price update fell from 1.013 to 1.007, for 6 kbps more at 3,000 tabs.
- **Feeds stalled for a minute after 10 s of high latency.** A registration had set its timer to three steps while a step was 20 s. Waits in steps now shrink with the step.
- The count of unanswered calls grew in every round of a feed with under five watchers. Had such a feed become popular, every watcher would have volunteered at once.

## The worst feed of `no-leader.yaml`

At 10,000 tabs the worst of 2,000 feeds was between 49% and 95% on time, each time for another reason. A log of every request and registration showed these.

| seen | cause | invariant |
| --- | --- | --- |
| 6 to 8 requests for each version of one feed | Volunteers that overspending peers had listed each ranked first. In the test network two overspending holders cause that: 2.3 requests per update, and up to 7 for a version. | The third holder refuses a join beyond a full list, and a name cannot keep out a member that is heard: 1.27 and 3. Two holders that also lie about the third are not covered. |
| a feed stopped for good, 49% | A tab had measured its provider while it was 3 s slow, and sent five requests before the due time. | Every response bounds the round trip. The last quarter of a version's requests waits until it is overdue. |
| a feed stopped for good, 78% | Three members paid together. Forged results, with another id for each recipient, probably used up the rest of the limit; a test that repeats them stops a feed. | A result needs a request, and ends a round once. A reply postpones a due request only with a later answer. |
| 10 requests too many for 120 updates | A forged result entered its sender in some lists, which shifted those members by a step. | Only an announcement by the sender itself adds a member: at most 1 on eight seeds. |
| a blind feed at 95% | The slow tabs lowered the mesh's share to 0.86 for 90 s, and the poll gap grew to 5.1 s. | From a share of 0.7, a blind feed first spends its surplus. |
| updates 4 to 5 s late after one crash, in `winner-crash.yaml` | Names of departed members passed from list to list for 100 s and more, and hid the vacancies. | A name counts and is passed on only if someone has heard from it. At 2,500 tabs the latest fallback fell from 5.0 to 2.4 s; the p99 did not move. |

A peer that announces requests which it never makes can still use up a version's limit. A ledger cannot tell it from a fetcher that crashes.

After these changes the worst feed was 97% on time on seeds 3, 5 and 6, and 88% on seed 7, which misses the target. That feed has content of several packets. Every version was fetched on time,
but from 141 s on some members never adopted the results, so the loss is in delivery; it is not traced. On the same seed one long poll reached 8 requests for a version.
