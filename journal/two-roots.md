# Two roots, and a `get` that confirmed a replaced content

The root checks of this page have been [deleted](get-without-a-hash.md).

All figures are simulated.

## Problem

A version is saved on any three holders, and a confirmation asks a root and its two replicas. Any router without a link to a closer one acts as the root. With two roots the two sets need not meet,
so `get` without a hash could return content A after the other root had reported its replacement B saved. One directed cut did that in about 1 run of 250, and the random test below in 9 of 900.

## The rule

A root floods a **check** over its **zone**, the 12 to 24 routers whose ids share a prefix with the feed (the whole mesh under 24 routers). The flood follows every link between them, so it does not depend on routes or on who is the root.
It is an echo algorithm: it ends when every router that it can reach has answered. The answers name any other root, and every holder with a version that this root has not confirmed having.

1. A root reports nothing saved before a check of its own has ended.
2. A root confirms only if its last check found no other root, the holders that it found have reported, and no other root's check has arrived since. The earlier conditions (settled, or a witness) still apply, for holders outside the zone.
3. A router that could not pass a check to a neighbor does so when the neighbor responds again, and until then acknowledges none of that neighbor's versions and passes on none of its confirmations. A root that gets such a late copy checks again before it reports or confirms. So it does when its share returns, or both replicas are new.
4. A root so far from the feed that other checks may miss it confirms nothing, and reports nothing while its check finds a closer router.
5. A root that has two contents of a version names it in a check before it reports the second, and reports it only with half of the share and without fresh losses of links. No router of the zone then confirms a single content of that version for the retention.

## The argument

Let S report B saved, and let a later call reach R, which is another root. Suppose that working links inside the zone connect R to S, or to a holder of B.

- If R's last check began after B was saved, it reached S or that holder. It found a root, or a holder whose report R awaits and which lists B. By rule 2, R does not confirm A alone.
- If it began earlier and S was a root by then, it found S, so R does not confirm.
- Otherwise S became a root after R's check had passed. By rule 1 the check of S ended before the report, so it reached R, which by rule 2 needs a new check. That is the first case.
- If R or S was paused or cut off during the other's check, its neighbors owe it that check, and rule 3 gives the third case once it is back.

Rule 5 covers the loss of all holders of B, if the root that saved B had seen A.

**What it assumes** is U15 of the promises: a holder of B can be reached. A check that has no answer after 7 s lets the saves go on, or one router could stop them, so a message must not take that long on a working link.
A modified root or holder can still hide a content (U14).

## A distant bridge, which stays open

The argument needs a path inside the zone. Two parts of a mesh that are linked only far from the feed each get the whole share back, and to each the other looks like routers that have crashed.
So a router whose share has been under three quarters takes no part in a confirmation until the lost routers are back, or for 10 minutes, unless the check covered the whole mesh.

| 60 tabs, 12 seeds each; the part that saves the replacement is | wrong runs with checks alone | with that rule |
| --- | --- | --- |
| a half | 12 | 0 |
| a quarter | 4 | 0 |
| an eighth | 2 | 1 |

In `short-visits` at 300 tabs the rule raised the unconfirmed calls without a hash from 24.6 and 23.2% to 32.9 and 29.5%. After a real departure of a quarter of the routers all such calls are unconfirmed for 10 minutes.

It does not close the case (`distant-bridge`). A small part's loss looks like churn, a router that arrives later has seen no loss, and withholding for good would end all confirmations after one mass departure.
What would close it is evidence across the bridge: one flood over the whole mesh at a time, which follows a root check, and to which a router of that zone objects if the check did not reach it. That was not built.

Under [other draws](other-draws.md), halves of 60 tabs were wrong in 2 of 244 runs.

## A claimed share, which stays open

Rule 5 reports a second content only with half of the share, so that no other side has the three quarters that a confirmation needs. A side can also get that half by a claim, while the other keeps its own (`claimed-share`).
The larger side then confirms the first content, which U15 allows during the split. It goes on for up to 1.5 s after the links work again, until the holders of the second have reported. [other-draws](other-draws.md) has how it was found.

The attempt counted only the share before the claim, while the lost routers are absent. It fixed the draw that had failed, and was not kept:

- With the majority cut from the tracker, the minority still reported the replacement under 9 of 12 salts. That was not traced.
- It withholds `saved` for a second content for 10 minutes after half of the routers have fallen silent. `TestRootsOfTwoGroupsWithOneBridgeConfirmNoReplacedContent` requires that event, and failed for 4 seeds.

## Evidence

`TestGetConfirmsNoReplacedContentUnderRandomCuts` has 6 to 40 tabs and six shapes of cut, a third of them one-way, with and without relayed links, and with pauses, restarts, crashes and a peer that withholds records.
In three runs of four it waits for a second root, and lets only one root's tabs fetch. The replacement is saved in about 86% of the runs.

| | runs | with a replaced content as the value |
| --- | --- | --- |
| before | 900 | 9 |
| with checks, the same seeds | 900 | 0 |
| with checks, other draws (`FETCHMESH_TEST_SALT=1`), counting also calls that can reach no holder of the replacement | 4,000 | 1, a distant bridge among 40 tabs |

That run showed the limit above. The test now draws the bridge of a large mesh among the six closest tabs, and the distant one has its own tests.

In two groups of five tabs with one link between them, 4 of 4 seeds returned the replaced content before, and none does now.

## Cost

`short-visits` is the worst case: visits of a minute, 60% of which end silently, and 15% of the pairs cannot link. Second roots are routine there. Each cell is before and after, on the same seed.

| | saved, % | calls without a hash unconfirmed, % | stale, % | upload, kbps |
| --- | --- | --- | --- | --- |
| 30 tabs, seed 9201 | 99.2, 98.3 | 11, 22 | 2.1, 2.4 | 284, 315 |
| 30 tabs, 9202 | 94.4, 90.7 | 50, 75 | 10.3, 13.0 | 372, 424 |
| 30 tabs, 9203 | 89.4, 84.2 | 54, 65 | 26.0, 21.3 | 362, 393 |
| 2,000 tabs, 2 minutes, 9101 | 99.1, 99.0 | 11, 15 | 2.5, 3.0 | 141, 143 |
| `peak`, 2,000 tabs, 2 minutes, 9101 | 99.99, 99.99 | 0, 0 | 0.00, 0.00 | 116, 119 |

So a tiny mesh under that churn pays for the rule. A version that gets no `saved` event there may still be on three holders.

In `peak` the p99 of a call without a hash went from 1.1 to 2.4 s, because a new root's check comes first. A stable root sends no check.

## What failed

| attempt | outcome |
| --- | --- |
| Two messages with which a replica tells one root of the other | One cut went from 12 wrong runs in 750 to none, and another kept 8 in 250. It detected cases. |
| Burden only a known replacement | The second root and its fetcher need not have seen A: each root's round polls on its own. It remains as rule 5. |
| Confirm by a later version or a live lease | Neither shows that no other content lay between two polls, and a feed that nobody fetches has neither. Reasoned, not built. |
| Majorities of the earlier holders, as in Raft | After a reload of all tabs no earlier holder has its id, so nothing could be confirmed. Reasoned, not built. |
| A zone of the root's 8 closest neighbors, and no copies among those | Damaged tables made 39% of the zones the whole mesh, and 57% of the checks were repeated for a lost neighbor. At 300 tabs it doubled the upload, and the stale time went from 1.4 to 12.7%. |
| Both roots repeat their checks while they see each other | 1,815 checks in two minutes at 300 tabs. Checks on demand, each for all of a router's feeds, made it 694. |
| Only the closer root reports | At 30 tabs it saved 3 to 5 points less than before, because the closer one gets the versions late. It remains for distant roots (rule 4). |
| A new root reports versions of the last 60 s, not 25 | It regained 1 to 3 of those points, with a p99 of up to 50 s. Not kept. |

Two early failures of the random test were the test network's, which opened new links across a one-way cut. Both sides then took the whole share.
