# flow-1: the provider's last message was dropped as swapped, and heartbeats kept the one before live

**Found by** the streams tester (a model), in the fix of report-1. 0.4.0 marked the feed stale.

**How it showed.** A reorg to a lower block 0.5 s after its orphan, or a quote from a clock that had stepped back by 300 ms, left the replaced value live.

**Cause.** A swap is a guess: those messages look the same.

**Fix.** An ignored message ends the confirmations. Unless data follows within 1 s, the feed is requested again, and the provider's answer decides. Swapped events of one array are passed on as two items for that.

**Test.** `TestNoHeartbeatConfirmsAFeedAfterASwappedMessage`, and "confirms no version after a message that may have replaced it".

**Cost.** Two requests for a swap that ends a burst, or a new connection without `unsubscribe`. With a provider that sends no current version, the feed is stale until its next.
