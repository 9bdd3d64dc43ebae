# Founding together

Figures are **simulated** single runs of `fast-reload` (3,000 tabs reload from 10 to 15 s), cut to 30 or 32 s, unless they say otherwise. Pairs are p50 / p99.

**Not measured by itself:** the three rules for fellow founders in the fourth row of the gains; withholding old records and repeated subscriptions; keeping early ids and the highest label; the confirmation of roots by the roster.

## Problem

When no router is left, or there never was one, a single tab founded the mesh, and its routers doubled every 4 s. The first live value took 51 s at p99 in `fast-reload` and 33 s in `cold-start`, against targets of 12 s.

## Limit

From the last router's close: 0.8 s to learn of it and to flood the ids, 1.8 s for one round of dials, 2 s for the claim, and about 1.5 s for a call, a registration, a fetch and its spread (*computed*). A tab that opened 3.5 s before that close and missed the old mesh is live after about 10 s.

## Options

| option | result |
| --- | --- |
| every candidate becomes a router with its random links, and the usual repair sorts them | After 12 s two thirds still had the wrong nearest router. Subscriptions made 20,000 roots for 200 feeds, and the low estimate made every tab a router. Tabs that only lacked a route for a moment also founded meshes inside a working one: `push-notification` took 8.0 s in place of 3.8. |
| a roster of the lowest 512 ids, closed at a common time | Correct in a cold start. In a reload the crowd forms over seconds, so its parts never agreed on the time, by the earliest, the latest or the lowest id's. Founders became routers in waves over 3 s. |
| **a roster that only grows, and ends when it is quiet** | chosen: over 90% of the founders have the right nearest router a second after the switch. It needs no agreement, and founders route nothing until the end. |
| signaling through the tracker, addressed by id | not built: it depends on trackers forwarding answers that had no offer |

Only the last of the built options is in the history.

## What each change gains

| change | before | after |
| --- | --- | --- |
| the roster | 39 / 51 s at 6a2397b, on the whole run | 12 / 19 to 21 s; routers 4 s after the last close |
| starting it once 30% of the tabs are on the tracker | routers at 20 s; 12 late `get` calls in a reload over 12 s | at 19 s; none |
| one label for all founders, which outranks a tiny mesh's | six attempts contested each other in a cold start | one attempt |
| no contest from a fellow founder, no loss from the former mesh's routers, and the crowd's offers as evidence | on three seeds, one founder in 350 forced the claim of 16 s, or it took over 4 s | the share 2 to 3 s after the switch |
| ids sent every 70 ms, not 30 | headers and acknowledgements filled the uplinks | |
| no old records and no repeated subscriptions in a mesh that is starting | 12.4 / 20.7 s | 12.0 / 19.6 s, with other changes to roots |
| 560 founders, not 300 | 11.9 / 20.9 s | 12.0 / 19.6 s, but a second later, which more `get` calls miss |

A test of a split found that both sides could claim: the lower ranked one restarted its short attempt six times, until one ended before its abort had crossed the mesh. A large new mesh now has one short attempt.

## The long claim, and the late calls

That design had routers at 19 s and the share at 21 s, and its 360 routers then used 75 to 80% of their uplinks for 9 s. A `get` from the last 3 s of the old mesh took 13 to 17 s, and one seed in four took the claim of 16 s. Logs of every founder's label and every pending call showed the causes.

| cause | change | gain |
| --- | --- | --- |
| A tab dropped the ids that came before it entered, and no neighbor sent them again. Founders with different rosters drew different labels, or took a fellow's grant for another mesh's. | Every tab keeps them. The label is the highest id, so that of an incomplete roster gives way. | no long claim in about 40 runs; p99 29.8 to 17.9 s on the seed that had it, together with the next row |
| The routers were too few. | up to 900 founders, and a sixth of the tracker's members, not a tenth | p99 23.5 to 18.1 s on a seed without the long claim |
| In a small mesh, the last routers took the closes for a loss, and passed that to the founders. | They step down, and founders forget earlier losses. | 30 tabs that reload over 5 s: live within 12 s on 10 of 10 salts, where half failed |
| A root took its fellow founders for a growing neighborhood, and waited 8 s for members from before; or its lookups were slow. | 1.5 s after the switch the roster confirms it. | 5 s in tests with one feed; 0.6 s at p99, with other changes to copies |
| The tracker's count showed a mass reload late, since each tab has only the count of its own arrival. It also took `redeploy` for one, where up to 400 newcomers then waited for a founding. | Routers report that a fifth of their neighbors have just closed. | routers at 17 s, not at 18.5 to 19.5; 3 wait in `redeploy` |

The first live value now takes 15 to 17 s at p99. With the changes to `get` of the same time, 13 of 14 runs kept promise 2, and one call took 10.8 s. A reload over 12 s takes 16 s at p99, and one over 18 s about 10 s.

| failed attempt | result |
| --- | --- |
| no copies while the mesh is starting, or while a router is busy | the same p99, and more late calls |
| a root asks one holder for each version | less load, the same p99 |
| 500 founders, a second earlier, with the former trigger | as many late calls, because each router has more load |
| the tracker's count with a higher threshold | no false founding, but routers at 19.5 s |

## What stands in the way

**The target of 12 s is missed.** The slowest tabs opened in the first second of the reload, and subscribed in a mesh that no longer delivered, so all feeds would have to be live at 22.5 s.
The founders are routers at 17 s and have the share at 19.3 s. A call, a registration, a fetch and its spread then take about 20 hops of 200 ms each, on uplinks that are 60% full, so half of the feeds are live at 23 s and the last at 26 s.
A claim during the dials would save about 1.2 s, because an abort must still cross the new links. We did not build it.

## A reloaded holder behind a congested router

Seed 2 of `TestRandomDays` failed a `get` after 18.5 s. Its 400 tabs reload over 30 s just after a tenfold surge, so no founding replaces the mesh, and the few established routers are congested.
The version's only holder had reloaded, and was no router yet. From 83.5 to 92 s it sent five inventories through one congested router, and none reached a root: overlay messages go first there, and other control messages expire after 4 s.
The call began at 85 s. The root first heard of the holder at 97 s, and had the copy at 102 s. The checker was right.

Any change gives the run other calls, so we also applied each option to that holder and feed alone. The last column is the same schedule with 24 seeds, cut to 65 s.

| option | content at the traced caller | runs and calls that break promise 2 |
| --- | --- | --- |
| before | not in time | 4 runs, 5 calls |
| **from the third unanswered inventory, use the leaf's routers in turn** | after 7.9 s | 1 run, 2 calls; 3 and 5 if holdings that were not restored do so too |
| send unanswered inventories with the priority of a `get`, on random routes | after 6.7 s | 3 runs, 10 calls |

We took the first, which adds no message and does not compete with calls. **It removes this cause, but 24 seeds are too few to show a lower rate.** In the other late calls that we looked at, the holder was itself a congested router, and the caller lost all its links for 1 to 3 s.
The late calls of `fast-reload` were not traced again.
