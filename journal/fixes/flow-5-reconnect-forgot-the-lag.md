# flow-5: a new connection forgot the lag of the last, so a quiet feed was live with an outdated value

**Found by** the streams tester (a model). 0.4.0 had it too.

**How it showed.** A busy feed showed the provider to be 25 s behind. On each new connection the first message of a quiet feed was live again.

**Cause.** Only the feed that had had a late message remembered the lag.

**Fix.** A connection starts with the last one's lag for up to 60 s, until a younger version refutes it. In the mesh it travels in the evidence of each feed, in fields that the table already had.

**Test.** `TestQuietFeedIsNotLiveOnTheNextConnectionToALaggingProvider`, and "allows on a new connection for the lag of the last".

**Cost.** After a backlog, feeds that all rest are stale for up to a minute: see [flow-7](flow-7-one-late-message.md).
