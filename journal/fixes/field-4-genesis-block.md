# A syncing node's block 0 showed live and replaced the head

Id: field-4. Found by the field tester (a model), from a report in go-ethereum's tracker.

The block's timestamp of 0 became "no publish time". Nothing then showed it to be old, and a head that is a thousand times higher passed for a glitch.

A block's publish time is now at least 1 ms, in Go and TypeScript. A response without a time no longer exposes a known version with one as a glitch.
A polling tab had a second path: after a reload it abandoned the stored head for any version a thousand times lower, even one from 2015. It now ignores a response that is overdue by its own time.

Tests: `js/test/record-order.test.ts`, `TestBlockWithTimestampZeroHasAPublishTime`, and the shared case "a lower version without a time does not replace one with a time". No cost is known.
