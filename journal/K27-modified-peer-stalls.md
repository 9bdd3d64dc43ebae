# K27: one modified peer can stop a feed

**Found in** the project's earlier records. **Partly fixed; open.**

## What was closed

The records said "for 10 minutes". Two tests showed that it had no end: a reply's due time could be two years ahead, and a table item's a day. `Plan.LimitDueTime` now bounds both by the contract's longest interval
or the provider's hint, plus the 10 minutes that a `Retry-After` can ask for. The tests are `TestForgedDueTimeStopsAFeedNoLongerThanARetryAfterCan` and `TestForgedTableStopsAFeedNoLongerThanARetryAfterCan`.
A flood no longer takes unbounded memory or evicts saved versions; see [capacity](capacity.md).

## Why invented requests cannot be closed

Take two runs in which a member hears the same eight announcements, or reads them in a ledger. In one, eight honest members each sent a request and crashed, and the provider has stopped. In the other a visitor invented them.
Providers sign no receipt for a request, and a crashed member could not pass one on. So the member has the same inputs in both runs, and must act alike.
If it requests, the first run fetches a version nine times. If it waits, the second stalls. A reported `Retry-After` is the same case. The brief bounds the bill without exception and allows a stale mark, so the member waits.

Counting only one announcement per id would refuse a lone honest fetcher's retries, and would not help: the origin of a routed message is not authenticated, and a new id is free.

`TestInventedRequestsDoNotStopASignedFeed` is expected to fail.

## Not closed, though perhaps possible

- A table item's last record is unsigned, so a forged one can make true responses look old. Carrying the signed announcement would add about 100 bytes per item, and several times that for an oracle.
- For a signed feed with `as_of`, a member could require a signed unchanged answer before it counts a reported one for 10 minutes. That ends one burst's effect sooner, but a visitor that stays can still report failures.
- Bandwidth and signature checks are not rationed per neighbor. A quota per link would bind a leaf, but any visitor can become a router, whose honest traffic has no such bound.
