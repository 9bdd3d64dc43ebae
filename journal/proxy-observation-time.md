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

A fetcher's claim is limited by the signed times (`lease/proxied.go`). A source with a period and no publish time has none that shows its phase: only the requests that lacked a version do.

| limit for such a source | result |
| --- | --- |
| the observation time | as in 0.4.0: safe, and stale 60% of the time at a period of 12 s |
| a period after the first observation that the watcher has | The first fix, withdrawn. A caller that requested a version late, and reached a watcher before any honest fetcher, gained its own delay. |
| **the bound that `lease.Evidence` derives from the proxy's own requests, signed as `nextAt`** | Chosen. It holds for any times of requests, as a direct lease does. |

Its price is that an instance which has just started, or has missed a version, gives the first limit until the mesh next probes the phase. The first retry of such a feed stays with its instance, which must see both the probe and the request that follows.

## Result

The differential test runs 58 declarations with 7 faults each, directly and through the proxy, on the core's test network. In its first form, with means over the faults, 44 of the 58 differed by at most
0.001 in the live share of a healthy feed. The phase search of a source with only `version` takes longer in some runs of either mesh, so the test compares medians.
