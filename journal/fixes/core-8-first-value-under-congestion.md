# core-8: a first value was minutes older than a running watcher's

**Found by** the core tester (a model), with six real peers and 1,600 feeds on congested links.

**How it showed.** A restarted peer displayed, marked stale, a version up to 190 s old, although the feed was being fetched and another watcher had a later one.

**Cause.** After 20 s without a current record, a subscription took the silence to mean that no peer fetches the feed. Here the neighbors had not served it yet.

**Fix.** Whenever one of a peer's subscriptions gets its first or its first current record over 5 s after its start, those 20 s start again for all that still wait.

**Failed attempt.** Restarting the wait only for the feed that was answered late left 3 and 9 old first values of about 500 in two runs, where 0.4.0 had 1 and 3. With the rule for the whole peer, two runs had none.

**Test.** `TestCatchUpTimeoutStartsAgainAtALateAnswer`.

**Cost.** While some feeds arrive late, one that nobody fetches stays `loading` for longer before it shows its last value as stale.

**What remains.** It is still a timeout. A peer whose only subscription gets an old record at once, and then nothing for 20 s, shows that record.
