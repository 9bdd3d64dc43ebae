# One order of priority

Figures are simulated, from one run, unless they say otherwise.

**Not measured by itself:** the counts in place of the pool's gossip, and blind feeds keeping both last requests apart from their earlier request.

**The problem.** Each feed backed off alone. Above the rate limit, 40 popular prices were 70% stale because of 1,000 wallets with one watcher each, and the mesh sent 3.6 times the limit. No option capped the whole bill, and feeds that stopped together all asked at the same few times.

## The sums

| option | why not |
| --- | --- |
| Averaging gossip, as the pool had | It gives ratios, not totals, and the router count is off by up to 30%. A large mesh has fewer fetchers than routers, so one request is a quarter of a router's part (computed). Not built. |
| A sample of the feeds, merged by minimum | 64 samples have an error of 12%, and take 400 B per message (computed). Not built. |
| **Counts that add up toward the lowest id** | Exact, in a few seconds, with no state per child. One router computes the thresholds, but it elects nobody, and the next takes over. |

The sums replaced the pool's gossip.

## The pace

A request needs a number of watcher-seconds. Switching feeds on and off by minute would be a strict order, but each request buys 5 s of live time beyond the next version, so spacing gains more, and starves no feed.

The controller was tuned on the model in `internal/core/priority`, with 1,040 feeds, a limit of 40 a second and 4 s of delay.

| attempt | refused |
| --- | --- |
| A limit that follows the answers while any recent refusal is remembered | 41%: it ratchets down, and then overshoots |
| A random first wait, then whole gaps | 37%: the feeds form waves |
| Tokens with a fixed phase | 22% |
| The same, probing faster only above the last limit | 11.5% |
| Lowering the threshold faster with the time since the last refusal | 71% |
| **Tokens with jitter, a threshold that rises only on refusals, and probing that slows with the limit's age** | under 10% |

| run | before | after |
| --- | --- | --- |
| `rate-limit`: stale prices | about 70% | 0.15% and 0.01% (seeds 505, 506) |
| stale wallets | about 70% | 74% |
| requests in 3 minutes, for a limit of 7,200 | 26,150 | 7,374 and 7,245 |
| 20 s of throttling: stale in the three 10 s after it | 12, 0, 0% (0.3.0) | **24, 11, 1%** |
| 20 s of outage: stale in the two 10 s after it, without and with the common resume | 28, 1.8% | 24, 0.3% |
| a cap of 150 a minute, **measured** on 12 peer processes, split in half for minutes 2 and 3 | | 144, 138, 136, 145, 151; at the end of 0.4.0 149, 146, 150, 147, 147 |

The slower end of a throttle is the price of not asking above the limit. Before refused feeds were retried by the pace, one price waited 80 s for the ledger's spacing, and the prices were 2.05% stale.

## Halts

A stopped version has about three requests to spare. Feeds that spend them at random times probe together about once a second, for 200 feeds.

| stale time from 10 to 20 s after the end, 200 feeds | before (400 tabs) | after (200 tabs) |
| --- | --- | --- |
| 1 minute | 4.6% | 0.3% |
| 1 minute, batched | 26% | 6.9%, at an earlier commit |
| 10 minutes | 33% | 1.0% |
| 10 minutes, batched | 80% | 12.7%, and 8% for the next minute; 4.2% and then 0 without blind feeds |

After ten minutes the feeds were found at once, and then slowed: their windows had only the halt's requests. Probes are now not charged after two minutes, and a feed that was quiet for nine starts like a new one. The first change alone left 9% stale.
Changing the probes of small halts made feeds wait over 5 minutes, so under 32 feeds only the resume applies.

### Batched halts, traced

100 tabs, 200 batched feeds of which 40 are blind; stale time from 10 to 20 s after the end.

| cause | change | effect by itself |
| --- | --- | --- |
| A resumed feed waited for its group's spacing, and a blind one made its last request but one only 4 s before its deadline. | It is urgent, and asks early. | 8% became 4% on that seed. |
| A new controller had no usual rate, and took a halt for it. | The counts travel with the thresholds. | 24% became 3%. |
| Blind feeds spent one of their two last requests on a probe. | They keep both if 32 timed feeds probe. | With the earlier request: 5.8 to 11.5% became 1.2 to 5.6% on two seeds. |
| The first probe of a feed did not count as its resumption. | Any well overdue version counts. | 16.5% became 0.6%. |
| Each new controller lost the time since the last thresholds, and after 10 minutes the halt seemed to have begun 34 s after its feeds had stopped. | It adds that time. | One run in seven had been 52% stale. |
| Five members of a group waited for a reservation. When an item's old request expired, none needed one any more, and all requested at once. | They restart their steps. | The 10-minute test passes, where it was 6.4% stale. |
| The admission waived the balance of a halted group, but the selection still saw its deficit and named no feed. The group never probed, also after the halt's end, and no member gave way. | Both use one decision (e0004fc3). | `TestHaltedGroupInDeficitKeepsProbing` passes. The stale time was not measured apart. |

After ten minutes, seven of eight seeds have 0.5 to 1.8%, and one 9%, which was not traced. After a minute, eight seeds have 0.6 to 6.7%, with a median of 3.4%; two are over the 5%. What remains is blind feeds with two requests, of which the first comes too early, and runs in which no probe finds a version for 7 s.

## A very low limit

At 2 requests a second, the predicted rate stayed just under the limit while the threshold fell, so probing never sped up. In half of the runs the pace outlasted the throttle by over a minute; now by 15 to 45 s.
Speeding up under the limit in general had 18% of the requests refused at 40 a second, so the prediction gets a tolerance of half a request a second instead.
