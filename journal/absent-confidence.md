# A price without a confidence

## Problem

Pyth Pro writes an absent price or confidence as 0 (pyth-lazer-public, `payload/standard.rs`). The parser knew that for the price, and showed the confidence as a live 0, which reads as a perfectly certain price.
The exponent is never absent in a payload that lists it, and the update time has a flag, which was read. The other nine properties are skipped, and their sizes agree with that source.
Pythnet's aggregation publishes no price whose confidence is 0, so the rule holds for Hermes too.

## Options

| option | result |
| --- | --- |
| refuse the proof as incomplete | No type changes, but a valid price would be stale for as long as it lacks a confidence. |
| `"confidence": null` | `Number(null)` is 0 again. |
| a flag beside Go's `uint64` | Existing programs keep reading 0. |
| leave the member out; `undefined` and a nil pointer (chosen) | The compiler shows each place that computes with it. |

A record's hash covers its content, so the records that 0.3.0 stored with `"0"` no longer equal what their proof gives. They verify as stored records only, like statements of the first format, and both decoders read `"0"` as absent.

## Invalid and missing feeds in a batch

A request for several feeds sets `ignoreInvalidFeeds`. Pyth's REST reference says that the body has the schema of a subscription, which has that member. The two revisions of `api.rs` that were read have it only there,
and do not refuse unknown members, so the bisection stays for a server that ignores it.

A polling tab's bisection for one feed could request another alone while that had no price. It then stayed apart, with the backoff of all its failures in shared requests: stale for up to 90 s after the price had returned.
A failure as an item of a successful request now shows that the feed does not fail the others, and does not count toward the backoff of its own requests.
