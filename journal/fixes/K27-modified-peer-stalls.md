# K27: one modified peer can stop a feed

**Found in** the project's earlier records. **Partly fixed; open.**

## What was closed

The records said "for 10 minutes". Two tests showed that it had no end: a reply's due time could be two years ahead, and a table item's a day. `Plan.LimitDueTime` now bounds both by the contract's longest interval
or the provider's hint, plus the 10 minutes that a `Retry-After` can ask for. The tests are `TestForgedDueTimeStopsAFeedNoLongerThanARetryAfterCan` and `TestForgedTableStopsAFeedNoLongerThanARetryAfterCan`.
A flood no longer takes unbounded memory or evicts saved versions; see [capacity](../capacity.md).

## Why invented requests cannot be closed

Take two runs in which a member hears the same eight announcements, or reads them in a ledger. In one, eight honest members each sent a request and crashed, and the provider has stopped. In the other a visitor invented them.
Providers sign no receipt for a request, and a crashed member could not pass one on. So the member has the same inputs in both runs, and must act alike.
If it requests, the first run fetches a version nine times. If it waits, the second stalls. A reported `Retry-After` is the same case. The promises bound the bill without exception and allow a stale mark, so the member waits.

Counting only one announcement per id would refuse a lone honest fetcher's retries, and would not help: the origin of a routed message is not authenticated, and a new id is free.

`TestInventedRequestsDoNotStopASignedFeed` is expected to fail.

## A forged record in a table

A table item's last record is unsigned, and nothing but a later record displaces that of a signed feed. So one forged table, with a time a year ahead or an epoch, stopped a batched signed feed for good, and not for 10 minutes.

A fetcher now drops that record if it outranks the provider's response, no response has been accepted for 10 minutes, and it has an epoch, a time in the future, or a higher number in a feed without times (`batch/unconfirmed.go`). A table's time of the last check is at most that of its message.
The order of what watchers show never rested on the table. `TestForgedTableStopsAFeedNoLongerThanARetryAfterCan` has three such cases.

Cost: if a replica of a signed batched feed without times lags for over 10 minutes, its version gets a new count of requests, once.
Carrying the signed announcement, about 100 bytes per item, would not shorten the stall: the same table can report a `Retry-After`.

## Why the rest cannot be closed

**A signed unchanged answer as the condition for counting a request.** A request that failed, or whose fetcher crashed, has no signed answer and must count. A visitor would report those instead, and the two runs above apply.

**A quota per neighbor.** A role is what a hello says, and routed messages are passed on unverified, with any origin. Take a run in which an honest router passes on a visitor's flood along with honest traffic, and one in which the visitor is that router and sends the same bytes.
The receiver must treat the link alike, so a quota or a ban lets any visitor cut links between honest routers, and harms it no more than a new id. Checking signatures at each hop would not tell them apart either, because a visitor signs its invented feeds with its own key. Nor can a receiver stop packets from arriving.

**A full holder.** Take a run in which a neighbor, as their root, has a holder store 96 MiB of real feeds that other pages watch, and one in which it sends the same records and nobody watches them. In the first those versions are saved, and must stay for 10 minutes.
So they stay in the second, and the holder has no room. A quota per link would refuse the honest root of a small mesh, and routed publications arrive on every link.
A holder does know the feeds that it watches itself, and we considered a reserve for those. It fails on replacements: they must be admitted up to the last byte, or withdrawn content would be served, so a visitor fills the reserve by replacing small versions with large ones.
With one chosen id the visitor can also be the feed's root, and save nothing. `TestInventedFeedsWithTwoVersionsDoNotStopSaving` is expected to fail.

## A fetcher that replays

In one run of `TestRandomFaults` seed 8, with two fixes that were not kept, two of 200 feeds had no request in the last 170 s, and 98.98% of the updates were on time. A tab that replaces the records it sends with earlier ones had fetched both after an outage.
One feed was traced. Its holders took the result for another answer with the earlier, overdue version, and added the outage's four failures to its count. Their confirmation carries a ledger and no version, so the fetcher merged those entries
into the ledger of the new version, and later merges spread them until that had 8. Naming the version in a confirmation would prevent this for a fetcher whose own ledger is honest. That was not tried. The seed passes with other packets.
