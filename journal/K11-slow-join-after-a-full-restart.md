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

## What remains

The first attempt has three offers, so with four such tabs first 3 of 10 seeds are slow, and with five 6. Founding as soon as all three offers are refused would let most tabs found a mesh where most are receive-only, so we did not.
`TestColdStartIsFastIfMoreFirstTabsAreReceiveOnlyThanAnAttemptHasOffers` is expected to fail. No caller is joined in that time. The calls after a power loss were not examined.
