# audit-1: a `saved` with two `held` reports, and 17 late calls of `Get`

**Found by** the audit, at seed 521 on an overloaded machine. **Both were faults of its measurements.**

## The third holder

| ms | event |
| --- | --- |
| 158,201 | the audit's scheduler stalls, and with it the goroutines that read the clients' output |
| 160,197 | the third holder prints its last line |
| 160,439 | the root reports `saved` |
| 161,420 | the audit continues |
| 161,664 | the third holder prints `held` |

That holder was a `fetchmesh peer`, whose lines have the content, so its pipe was full. It dates a line when it prints it. Five clients were silent until 8 to 310 ms after the audit continued, and all were of that kind.
The core reports `held` when the write has ended and before it acknowledges, and it lists only written versions in an acknowledgement. `savedNetwork` compares every `saved` with the disks.

**Fix.** The audit queues a client's lines. The limit of 250 ms is unchanged. Test: `TestClientOutputIsReadWhileTheFleetIsLocked`.
A client that gets no CPU time still prints late: a run on 4 cores had one `held` 352 ms after its `saved`, while timers were up to 570 ms late.

## The late calls

The audit timed a call from its command. In 16 cases the client was still in `fetchmesh.New`, which took 3.5 to 8 s while a sync took up to 1 s, and `Get` returned 7.0 s after the client's first line.
The 17th command is the last before the stall above, and its result came 7.0 s after the stall. None failed.

**Fix.** The client reports when it calls `Get`. The limits are unchanged, and a call without a result still counts from its command. Test: `TestTimeLimitOfAGetStartsAtTheClientsCall`.

## The median of 7 s

In `churn` most calls took 7 s from the departure of 30% of the clients until 20 s after the last fault, and almost none before or after. No root confirms while it [may be cut off](K1-holder-that-missed-a-replacement.md), and a departure or a pause gives it the same inputs as a split
in which the other side saves a replacement. The wait is within the limit of 10 s, and we found no safe way to shorten it.
