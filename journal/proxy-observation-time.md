# The proxy signs what it observed

## Problem

In 0.4.0 the proxy's `asOf` had three jobs: proof of freshness, a reading of the provider's clock, and the order of forks. The proxy capped it at a due time of its own, which served
the first job in part and broke the other two. [Seven bugs](fixes/server-13-proxy-dated-by-its-own-rules.md) followed. Stored records had to stay retrievable, so no feed id could change.

## Options

| option | result |
| --- | --- |
| the proxy calls `lease` for a better `asOf` | Forks of an overdue block still tie, and the schedule still takes it for a clock. |
| `asOf` is the request's start, and peers ignore it unless the source declares one | No change of format, but a dozen readers of `AsOf` each need the exception, and a tab of 0.4.0 shows a stalled node as live. |
| new feed ids for a new statement | Two bills during a deploy, and `get` needs both ids. |
| **the provider's times unchanged, and the observation time as the revision** | Chosen. The record of a provider without `asOf` has none, so schedule, batches and leases take the paths of a direct source without an exception. A tab of 0.4.0 refuses it, and is stale and not wrong. |

If the revision equals `asOf`, the signed bytes are those of 0.4.0. One rule thus covers stored records and an instance that is not upgraded yet, at one signature check.

`maxLagMs`, the block time and the block tag were no part of a proxied feed's id, because the proxy applied them. Peers now need them, so they are fields of the contract that are
not encoded: each peer takes them from its own declaration, and no relay can change them.

## What a relay can do

A fetcher's claim is limited by the signed times (`lease/proxied.go`). That limit is exact, except for a source with a period and no publish time. There only requests that lacked
a version show its phase, and the watcher's limit is a period after the first observation that it has of that version. A caller that requests a version late, and reaches a watcher
before any honest fetcher's record does, gains its own delay, at most a period. In 0.4.0 it gained nothing, and such a feed was stale 60% of the time.

The expected failure `late-observation` shows it. Two ways to close that were not built. The proxy could sign the last request that lacked the version, but once the mesh has found the phase such requests are rare, so an instance that has just started
or taken over would leave the feed stale. Polling often enough for a lease of 5 s costs three requests per update at a period of 12 s.

## Result

The differential test runs 58 declarations with 7 faults each, directly and through the proxy, on the core's test network. In its first form, with means over the faults, 44 of the 58 differed by at most
0.001 in the live share of a healthy feed. The phase search of a source with only `version` takes longer in some runs of either mesh, so the test compares medians.
