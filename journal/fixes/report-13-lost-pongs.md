# report-13: each lost pong shortened all later leases

**Found by** the tester of public reports (a model).

**How it showed.** After four lost pongs a resting feed was live under half of the time, for as long as the connection lasted.

**Cause.** The n-th reply is dated by the n-th ping, and only an age of over 5 s ended the connection.

**Fix.** Heartbeats without a time that stay over 3.5 s old for 5 s end it. Skipping a ping instead would let a backlog look new.

**Test.** `TestHeartbeatsThatStayTooOldEndTheConnection`, and the fault `loseHeartbeat` of the model tests.

**Cost.** One connection for about three lost heartbeats.
