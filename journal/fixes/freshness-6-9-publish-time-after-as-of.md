# A publish time after as_of stopped a signed feed, or doubled a bill

Ids: freshness-6, freshness-9. Found by the freshness tester (a model); 9 was caused by the fix of field-1.

**6.** Signed records are ordered by their publish times, so one that was an hour ahead outranked all its successors. A fetcher now ignores a signed response whose publish time is over 5 s after its own `as_of`, if the known record had no such lead.
After 2 minutes it takes the lead for permanent. We left the order itself alone, because stored positions depend on it. A feed whose first record has the wrong time, or whose `as_of` is ahead too, still waits for that time.

An `as_of` that was 5 to 30 s ahead for one version moved every peer's clock and used up the version's requests, for 27 to 72 s of stale time.
It is now ignored, for up to 20 s, if the calendar and the publish time agree with the old bound (`TestAsOfThatIsAheadCostsOnlyItsOwnVersion`).

**9.** A lead of 300 ms, as between two hosts' clocks, refuted every hint, and the feed was polled at 2.0 requests per update. A lead of up to 2.5 s now keeps the times, and shortens leases by as much.

Tests: `TestPublishTimeThatIsAheadFreezesNoFeed`, `TestHintThatIsAheadFreezesNoFeed`, and a shared case.
