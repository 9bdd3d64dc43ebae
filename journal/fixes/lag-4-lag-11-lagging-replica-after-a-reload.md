# lag-4, lag-11: a lagging replica after a reload

**Found by** the lag tester (a model), on real processes.

**lag-11.** A polling tab went from its stored version 158 to a replica's 145, live, once that had stood for a minute. The fix of web-9 had made every sequence that stops count as the provider's state.
That now holds only if the stored value is from a peer, or is a private one of an unknown user. The sequence's rate is measured over the time in which it advanced. Test: `js/test/withdrawn-content.test.ts`.
For a private feed of an unknown user, web-9 has the same inputs and needs the lower version, so that case is expected to fail.
A replica that was stuck from the first response replaced the stored version after 20 s. A tab now follows a lower numbering than its own poll's only once that advances, as a running tab and a native peer do.
Cost: a numbering that has restarted and rests is stale until its next version, which may come between two page loads (tabs-1).

**lag-4.** The responses that precede a stored value never reach the feed's evidence, so the replica was live from when it reached the stored version until the next one.
If they have lasted for 5 s, a polling tab now gives that version no lease for a minute, unless it has `as_of`. Test: `js/test/lag-episodes.test.ts`. Cost: a quiet feed is stale for that minute.

A restarted native peer, or a tab in `mesh` mode, had the same fault: its new round has not seen the stored version. Its display now notes a response that is behind the stored value 5 s or more after the restore,
and gives that version no lease for a minute (`restored_lag.go`). Test: `TestLaggingReplicaIsNotLiveAtTheRestoredVersion`. On real processes with a version every 10 s, the mark was 16.5 s late and is now on time.

That run's control showed the same fault without a restart: after 12 s of older responses, the replica was live when it reached the known version, 15 s late. In a polling tab the version after the stored one was too.
For a feed with publish times and no period or hint, two older responses in a row that last 5 s now count as lag (`observeOlderResponse`), which shortens leases for a minute or until a later version arrives on time.
Tests: `TestLaggingReplicaIsNotLiveAtTheKnownVersion`, `js/test/lag-episodes.test.ts` and a shared case. On real processes, with and without a restart, no mark was late. Cost: a quiet feed is stale for that minute.
A shorter series, or a feed without publish times, is part of K2.
