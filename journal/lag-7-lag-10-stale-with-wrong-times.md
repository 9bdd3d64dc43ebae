# lag-7, lag-10: stale although the provider is healthy

**Found by** the lag tester (a model), on real processes. Both are open, and no fix was tried. Each is the cost of a fix for a wrong answer.

**lag-7.** Without `as_of` or `Date`, a device that is 12 to 30 s fast tests the calendar six times before it trusts a later phase (K2). With irregular hints only the long intervals test it, so the feed is partly stale for up to 36 versions.
`js/test/lag-episodes.test.ts` has an expected failure.

**lag-10.** A restarted peer refuses higher versions whose publish times precede that of its stored value (tooling-10), also if that time was ahead or the provider's clock was set back since.
`TestRestoredPublishTimeThatWasAheadDoesNotKeepAFeedStale` is expected to fail. To try next: accept a publish time that is within seconds of the device's clock while the stored one is after it.
