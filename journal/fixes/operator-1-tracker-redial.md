# operator-1, field-9: peers never redialed one of two trackers, so a second mesh formed and paid

**Found by** the operator and field testers (models).

**Symptom.** After tracker A restarted, no member returned to it. A newcomer that reached only A founded its own mesh: 2.00 requests per update.

**Cause.** Both drivers present all trackers to the core as one connection, and the core reconnects only when none is left.

**Fix.** While one tracker remains, each lost one is dialed again, after 1 to 2 s and then every 5 to 10 s, and gets an announce at once. `wire.Codec.GetRedialDelay` gives the delay to both drivers. A redial does not count as a connection, so the loss of the last tracker is still reported at once.

**Tests.** `TestClientReturnsToARestartedTracker`, and `js/test/tracker-sockets.test.ts`.

**Cost.** A tracker that is down gets one dial every 5 to 10 s from each peer that is connected to the other.
