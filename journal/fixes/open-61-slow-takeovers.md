# open-61: takeovers of a stream took up to 33 s

**Found by** the independent audit (a model), in its scenario `tabs`. **Open.**

**Trace.** Simulated, with 14 peers, and with each reason for which a member waited counted. The audit's own run was not repeated, so this is its likely cause.

| faults | result |
| --- | --- |
| the holder crashes 3 s after three peers have restarted, 240 times | 1.2 s at the median; one took 8.7 s, refused by the balance |
| as in the audit: a peer restarts or is cut off every 4 s, and the holder every 12 s; feeds of 6 s | no connection for over 10 s in 7 of 12 seeds |

**Cause.** In all seven, most waits were refusals of the ledger at a share under 0.7: the peers took the churn for a split, as in `small-mesh-churn`. The election, the permits and the heartbeats took no notable time.
The runs had by then cost 1.4 to 1.75 requests per update, counting the first connection and the holders that were cut off.

**Why no fix.** The bill leaves no room for those connections. A better estimate of the share would save a part of the waits; none was tried.

**Test.** `TestStreamIsTakenOverInASmallMeshWithFrequentFaults` is expected to fail.
