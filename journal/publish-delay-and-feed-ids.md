# The publish delay, slot times and feed ids

## Problem

A lease from a reference clock needs two more facts in the contract: the least delay from a timestamp to its publication, and whether timestamps are slot starts. Both lengthen leases.
The contract is hashed into the feed id, under which floors and saved versions are stored, and `ethereum` must gain slot times without a new id.

## Identity

| option | verdict |
| --- | --- |
| both always in the id | every Ethereum feed loses its stored data |
| neither in the id | a fetcher with a larger delay gives its watchers a longer lease than they have declared, and a relay can change the descriptor of a signed feed |
| **in the id where declared; `ethereum`'s implied slot times outside it** | peers with one id have one contract. The implied flag needs `HasReorgs`, which no signed source has, and a watcher takes it from its own declaration |

The cost is that adding `publishDelayMs` changes the id, like any other change of `timing`.

`mainnet` declares slot times, because its provider reports them. The provider of `plain-rpc` reports each version's real publish time, so declaring them there would be false, and would give late marks.

## Pyth's default

The documentation says that five routers [aggregate and sign each tick](https://docs.pyth.network/price-feeds/core/upgrade/how-it-works), also for Hermes, and lists [channels down to 1 ms](https://docs.pyth.network/llms-price-feeds-pro.txt).
We found no least delay in it, and a default above the real one would mark late. So it is 0. Pyth's servers were not measured.

Live time of one tab in `direct` mode that polls an oracle with whole seconds every 2 s, at a round trip of 160 ms (simulated, 10 phases of a minute):

| real delay | 0 s | 1 s | 2 s | 3 s |
| --- | --- | --- | --- | --- |
| the learned provider clock of 0.3.0 | 100% | 100% | 100% | 100% |
| undeclared | 100% | 100% | 98.2% | 62.2% |
| declared | | | 100% | 100% |

## Measuring it

The least age of a response overstates the delay: requests exactly a second apart keep one phase against ticks that are a second apart. `doctor` therefore lets its requests drift by 34 ms each, and caps the value by the latest request that lacked a later timestamp.
For delays from 0 to 8 s the result is 0 to 0.3 s below the real one (`TestMeasuredDelayIsJustBelowTheRealOne`). It names no value from under 8 timestamps, because three blocks do not show the earliest that one can appear.
