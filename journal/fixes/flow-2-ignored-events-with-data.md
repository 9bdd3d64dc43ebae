# flow-2, flow-3: events that had data were ignored, and heartbeats kept the earlier value live

**Found by** the streams tester (a model), in the fix of report-6. 0.4.0 was right in both.

**How it showed.** A source without a mapping got its first value as a default event and each change as `event: update` (flow-2). An oversized `update` followed a `snapshot` (flow-3). The first value stayed live without an error.

**Cause.** An event of a type that had not proved to have data changed nothing.

**Fix.** Without `stream.events`, such an event fails its feed if it could be a value, or is malformed or oversized JSON. The error names that key. The types `error` and `ping` are never data.

**Test.** `typedEvents` of `stream-cases.json`, `TestOversizedContentOfANewEventTypeFailsItsFeed`.

**Cost.** A source that accepts any JSON must declare `stream.events` if its provider sends JSON under further types.
