# Churn is not a split

All figures are simulated.

## Problem

A router counts the links that fall silent together, and the share is multiplied by the fraction that survived. Silent exits and frozen phones look the same, and claims of 16 s restored the share more slowly than they took it.
With visits of a minute, 80% of which end silently (1.1% of the routers a second), a whole mesh showed `isolated`.

One router cannot tell the two apart: a split of an eighth takes two or three of its 20 links, as chance does. The mean over many routers can, because a split is a step in it.

## Rule

Routers average one more sum, `Fresh`: the losses, each with a weight that falls to 0.6 a second. `Usual` is its mean over time. Each second a router takes what leaves `Fresh` off its deficit, unless `Fresh` has been
more than 0.05 above `Usual` twice in a row. That is a step, and for 5 s everything is charged. Only recent losses can be taken off, so a wrong `Usual` never wears down an earlier split. It costs 2 to 4 bytes per gossip message.

| 1,000 tabs, 4 minutes, one seed | stale time before | after | of that `isolated`, before | after |
| --- | --- | --- | --- | --- |
| visits of a minute, 80% silent exits | 6.7% | 3.4% | 2.6% | 0.002% |
| 2% of the tabs freeze each second, from one moment on | 7.9% | 6.1% | 7.7% | 2.9% |

On a graph of 300 routers, the shares after a split of 14% or 30% add up to at most 1.04, also if churn of 2% a second stops at that moment (`TestChurnDoesNotHideASplit`).

## What failed

| attempt | result |
| --- | --- |
| subtract the mean loss rate from the deficit each second | Not built. The integral of its error is unbounded, and the mean absorbs the split itself. |
| a bucket of forgiven losses in each router | Not built. It needs room for three links, which is a quarter of a split. |
| forgive all up to three times `Usual`, and `Usual` above that | The best for churn: 2.7% and 3.8% stale. But a split of 14% amid churn kept a whole share beside one of 0.15, which allows 9 requests. |
| the same at 1.3 to 2 times | Still hid that split. The decay of a whole share had also been taking the forgiven part a second time. |
| stop the decay while a router's own loss is being averaged | The time constant then depends on the rate, and at 2% a second nothing was forgiven. |
| learn `Usual` only outside an excess, with hysteresis | Safe, but it learned from the low half of a noisy signal: 0.015 for 0.024, and no gain. |
| forgive without a tracker | Paused routers copy a neighbor's `Fresh`, and a side of a half reached 0.68 after 60 pauses. |

## What stands in the way

`Fresh` varies between routers by about its own mean, because averaging stops at a difference of 0.03. At 2% a second that noise reaches the size of the smallest split that matters, so about a fifth of the time counts as a step, and the share settles near 0.8.
Averaging further would cost messages in just the meshes that are already repairing. A new rate also takes about 40 s to learn.

That noise no longer matters to most requests, because a majority now [presumes the whole share](share-return.md).

## A dozen peers, with a fault every 1.5 s

The [independent check](independent-check.md) found such a mesh without a share for 35 s. Each fault lasts 2 to 15 s, so the mesh loses about 10% of its routers a second, which is far over what counts as usual.
Only claims restore the share. One of 7 s leaves about half of it, and one of 16 s leaves less than the eighth that a request needs.

We expected contests. A log of every attempt showed instead that nearly all took 16 s, as after an outage of the tracker. A router that resumed from a pause found its announce or its connection overdue, and reported that the tracker had failed.
A pause now counts toward neither timeout, unless the last connection has failed too.

| 12 peers for 2 minutes, 24 seeds, 5 ms of latency | time with most peers not joined | longest |
| --- | --- | --- |
| crashes only, before and after | 2% | 9 s |
| half pauses, before | 16% | 39 s |
| half pauses, after | 5% | 12 s |

With 80 ms of latency that time fell from 19 to 22% to 9 to 12%, on four salts (`TestSmallMeshKeepsItsShareAmidPausesAndCrashes`).
Our first version also extended the timeout of a connection that followed a failed one. `TestOverlappingPausesLeaveTheWholeShareWithoutATracker` then ended at a share of 0.91 in 1 of 48 runs, against none before. We did not trace that run.

**It does not help where peers are cut off from the others and still reach the tracker** ([known issue](../docs/known-issues.md), `small-mesh-churn`). Those are real splits, with up to half of the running peers alone at a time.
Lone routers of a higher rank abort the attempts, and the sockets of crashed peers dilute the offers. The share is under a quarter for 60 to 90% of the time, on 12 seeds. We tried no change for that.
