# clients-8, clients-19: a subscription used another's functions, credentials or stored value

**Found by** the clients tester (a model); the stored value by reading.

**How it showed.** Values that failed `Validate` were shared, because a closed subscription without it had come first. A private
subscription started with the previous user's stored content.

**Cause.** A watch kept its first `Feed` for life, and `state.db` is keyed by the feed id alone.

**Fix.** All open subscriptions check a response, and the oldest supplies the credentials. A private record is stored with a hash of its
credentials, in the new bucket `owners`. Another owner starts without it, in a new epoch if its version is lower. A `Fetch` function is
compared by identity; after a restart that is impossible, so the record is the floor but is hidden until a response confirms it. A record of
an earlier release belongs to the first subscriber.

**Test.** `credentials_test.go` and `internal/node/owner_test.go`.

**Cost.** A refreshed token counts as another owner, so a lagging first answer then shows in a new epoch. A private feed with `Fetch` has no
stale value after a restart.

**Rejected options and wrong guesses.** A row for each set of credentials grows with every token, and loses the floor at each refresh.

The first fix left a second user with a lower, constant version `loading` behind the hidden record. After 20 s without a failed request, that
record now counts as another owner's.
