# One time that was ahead froze a feed, live

Ids: field-1, ledger-16. Found by the field tester and the ledger tester (models). The clients tester (a model) confirmed it for signed and batched sources.

A `publishedAt` or `nextAt` an hour ahead gave a lease of an hour, and the plan made no request until then. Both took the later of a record's times without comparing them.

Leases and plans now see only a record's *credible* times (`lease/credible_times.go`, `credible-times.ts`). The record itself is unchanged, since it may be signed.
A publish time after `as_of`, and a hint beyond the longest interval, count as absent. We did not clamp the hint to that interval: the mark would still have been up to 10 s late.
The plan also never puts a response's time more than 2 s after its receipt, and a feed borrows no slot from its siblings that starts after its version arrived.

Without a declared longest interval nothing refutes a hint. We first relied on one up to 16 times the recent ones, and on a longer one as far as those, so a wrong hint was late by up to either.
From a feed's third version, a hint that is over a quarter and 1 s beyond the longest recent one now gives no lease. It only times requests: at the usual interval, at twice that, and then at 16 times the version's age. A hint that was kept joins the history.
A true hint of 16 hours thus costs about five requests, and is stale the first time unless `maxIntervalMs` allows it.

A wrong guess: that a refutation need only last for its own version. A provider that stamps the end of each interval was first seen in the last 100 ms of one, and the mark was 11.75 s late. The next version now inherits it.

Tests: `TestHintThatIsAheadFreezesNoFeed`, `TestPublishTimeThatIsAheadFreezesNoFeed` (unsigned, signed, batched, private), and four shared cases.
Cost: a provider whose publish times are always ahead is live for 15% (period 12 s) to 45% (4 s) of the time (simulated). Its future times are still held back once, which doubles its requests.
`freshness-6-9-publish-time-after-as-of.md` has two later corrections.

`TestWrongHintWithoutMaxIntervalMakesNoMarkLate` and three shared cases cover a feed without a longest interval. A wrong hint within the history, or in the first two versions, is a provider that publishes earlier than it declared (`K3-T6-early-publication.md`).
