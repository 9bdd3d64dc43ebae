# Slow joins after all peers restart

Id: K11. From the project's earlier records (audit `restart` 216, 220). **Partly fixed.**

After all 44 peers restarted, each needed 7.5 to 12.8 s to join, and calls of `Get` made meanwhile took up to 15 s. Most runs did not show it.

## Cause

We reproduced it in the core's test network, by starting a receive-only tab first; the audit has two. A tab that finds itself alone founds the mesh, but a receive-only one cannot. The second tab then founded with a probability of 0.4,
and the later ones only after three attempts.

## Fix

A tab that counted at most three members, got no answer, and has since had offers from over six tabs founds the mesh for certain. With one receive-only tab first, the slowest of 10 seeds had all links after 5.7 s, and after 17 s before.
Test: `TestColdStartIsFastIfTheFirstTabIsReceiveOnly`. Two such tabs can found at once, and then merge like any two meshes.

We first keyed this on a later, higher count of the tracker. That changed nothing: a tab learns the count only when it announces.

With two receive-only tabs first, 5 of 10 seeds were still slow, and with three all, at 11 to 20 s: a later tab could not tell that nobody before it can found a mesh.
A receive-only tab without a mesh now says so in an empty answer to the first six offers, if it counted at most 10 members. A tab that has that answer from every other member founds the mesh at once.
All 20 runs with two or three such tabs then have every link 3 s after the last start (`TestColdStartIsFastIfSeveralFirstTabsAreReceiveOnly`).

The first attempt has three offers, so with more such tabs nobody has every member's answer. We first rejected founding as soon as all three are refused, expecting most tabs to found a mesh where most are receive-only.
Measured, they do not, because a tab stops refusing once it has a mesh. So that is now the rule (`TestColdStartIsFastIfMoreFirstTabsAreReceiveOnlyThanAnAttemptHasOffers`).

| receive-only tabs first, of 44; simulated, 80 ms, 10 seeds | slow seeds before | after | founders per seed before | after |
| --- | --- | --- | --- | --- |
| 4 | 9 | 0 | 1.4 | 2.1 |
| 7 | 10 | 0 | 2.1 | 2.6 |
| 9 | 10 | 1 | 2.0 | 2.7 |
| none first, but 70% of all | 5 | 4 | 1.8 | 1.7 |

A seed is slow if a tab has no link 4 s after the last start. The requests of the first 33 s stayed under one per update in every row.

## What remains

A receive-only tab refuses only while it counts at most 10 members and holds under six offers, so a start with about ten such tabs first, or with mostly such tabs, can still be slow. `TestColdStartIsFastIfManyFirstTabsAreReceiveOnly` is expected to fail.
No caller is joined in that time. The calls after a power loss were not examined.
