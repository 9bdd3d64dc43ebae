# mesh-1, app-17, report-2: heartbeats kept a stalled stream live

**Found by** three testers (models), independently.

**How it showed.** A gateway went on sending heartbeats without versions. With `heartbeatTime` every watcher showed the old value as live without limit, although the source had publish times and a period. With `asOf` and pings it was 12 s late.

**Cause.** `streaming.Connection` computed leases by its own rules. It exempted a heartbeat with a time from the contract, and advanced the record's `AsOf`, which the holder then signed.

**Fix.** `lease.Stream` only dates a message, and `lease.Evidence` judges it as it does a response: see [the decision](../messages-are-responses.md). No heartbeat changes a record or passes the longest interval.

**Test.** `TestMeshFollowsModelProvider`, `stream-model.test.ts`, `TestCurrentTime`, `TestHeartbeatKeepsTheAsOfOfTheProvider`.

**Cost.** A source that maps `asOf` is no longer kept live by heartbeats while it rests. It must map that time as `publishedAt`, or its provider must repeat `asOf`.
An unsigned simulated stream with `as_of` and bare heartbeats is stale for 23% of the time, in place of none. The mock provider now repeats `as_of` for it, and `TestHeartbeatDoesNotExtendALeaseThatRestsOnAsOf` has the bare heartbeats.
