# core-9: six peers with 2,000 feeds are a third stale or loading

**Open.** Found by the core tester (a model), on real sockets.

**How it shows.** Six peers each watch about 500 of 2,000 feeds with a period of 12 s, over links with 80 ms and 2% loss. After 75 s, 47% were live, and 43% of the updates had no `saved` event. With 100 feeds all are live.

**Cause.** Not traced. The peers send 1.5 to 2 Mbit/s, about 7 KB per update, which is about what five lossy SCTP links carry. Without loss, two peers once sent only 150 to 500 kbit/s for 20 s, which fits the smallest send window.

**Test.** None of its own, because it needs real SCTP links. `deferral-on-fast-uplinks` is the simulated part of it.
