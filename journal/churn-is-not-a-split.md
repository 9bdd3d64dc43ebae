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
