# Replies to long polls were older than their leases assumed

Ids: history-9, browser-9, clients-15. Found by the history tester, the browser tester and the clients tester (models).

Without `as_of`, a held reply was taken to be 1 s old when the core got it. It was older after a stalled connection (history-9), after a slow `validate` or a dialog (browser-9),
and when the provider sent missed versions in order (clients-15).

`lease/held_reply.go` now takes the least of:

- The arrival less 1 s. Both drivers report the time in `validate`, which is subtracted.
- The publish time of a new version, by the earliest arrival of any.
- The previous reply, after a missing heartbeat or beyond the longest interval, and for the lines that arrive within 1 s of that one. The gap between heartbeats is learned.
- The previous reply, for a version without times that was not held.

The last rule alone would keep a provider stale that publishes faster than a round trip. So the next request names no version once half of the lease has passed, which also skips a backlog.
We did not read the stream to its last line: no line says that it is the last one.

Tests: `TestDelayedReplyToALongPollIsAsOldAsItsDelay`, `TestBacklogOfALongPollIsNotLive`.
Cost: a provider whose heartbeats are over 3 s apart is stale until its second one.

With neither times, heartbeats nor a longest interval, a version that was published after 9 s and one that was published after 1 s and delayed by 8 s are the same bytes at the same time.
We had picked live. Such a reply is now as old as its request. Test: `TestDelayedReplyWithoutTimesHeartbeatsOrMaxIntervalIsNotLive`. Cost: that provider is live only for 5 s from each request, so not at all for a version that it held for longer.
