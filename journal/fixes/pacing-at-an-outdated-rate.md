# Pacing at an outdated rate filled the driver's queue

Found by the transport developer (a model), while checking that each rule of the [paced window](../churn-transport.md) has a test that fails without it. No release had the fault.

**How it showed.** An uplink that was measured at 5 Mbit/s fell to 0.5. Its queue then swung between 0.5 and 12 s, where the window alone keeps 0.3 s.

**Cause.** Pacing paused while the round trips showed a queue, and resumed when that had drained. Each time it released the backlog at the old rate.

**Fix.** Such a queue ends pacing until the next measurement. The limit of the bytes in flight is also lower: one and a half round trips.

**Cost.** Until then, which can take 10 minutes, the peer has only the window.

**Test.** `transport.TestQueueStaysBoundedWhenTheUplinkFallsBelowItsMeasuredRate`.
