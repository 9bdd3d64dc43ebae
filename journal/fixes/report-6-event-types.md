# report-6: server-sent events of other types were read as data

**Found by** the tester of public reports (a model).

**How it showed.** The text of an `event: error` was the live value for 40 s, and an `event: ping` with a date failed the feed whose id was in it.

**Cause.** Both parsers dropped the field `event`.

**Fix.** An event without a type is data. Another type, except `error` and `ping`, is data once one of its events fits a declaration that can tell: a constant in `match`, or the content path, the version or a time of `response`. So sources with named data keep working.
Where the declaration accepts any JSON, the new key `stream.events` must name the type, and the feed's error says so. Heartbeats and `response.error` count in every type.

**Options.** Taking the first type of a connection would make `event: hello` the value.

**Test.** `TestOnlyDataEventsAreData` and its TypeScript twin, on `typedEvents` of `stream-cases.json`.

**Cost.** One key, and an upgrade step for a source with named data and none of those. [flow-2](flow-2-ignored-events-with-data.md) corrects what the ignored events did.
