# A cached response with an old Date stayed live

Ids: field-3, ledger-1. Found by the field tester and the ledger tester (models).

Only `Age` dated a response back. `Date` was never compared with earlier ones.

Each feed's evidence now bounds the offset of the `Date` clock from below (`lease/date_clock.go`, `date-clock.ts`), and a `Date` whose second had passed when the request was sent gives the response's age.
The bound travels with the round. One per peer would not do: in a large mesh almost every fetcher makes its first request.

The first response can be cached too, and only the device's clock shows that. It counts until `Date` has advanced in step with the local clock, so a fast device loses one lease.
We rejected dating every response by `Date`: its rounding would take up to 1 s from each lease of every provider, and a period of 4 s would no longer stay live. Only a feed that has met a cache pays that.
A `Date` that stays while versions advance is ignored.

Tests: `TestOldDateIsAge`, five shared cases.
Cost: about 15 bytes per round. An age under 1 to 2 s is below what `Date` resolves. A proxy that has always delayed its responses, with their `Date`, looks like a slow clock.
