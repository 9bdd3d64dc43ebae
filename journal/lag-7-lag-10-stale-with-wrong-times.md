# lag-7, lag-10: stale although the provider is healthy

**Found by** the lag tester (a model), on real processes. lag-10 is open, and no fix was tried. Each is the cost of a fix for a wrong answer.

**lag-7.** Without `as_of` or `Date`, a device that is 12 to 30 s fast tests the calendar six times before it trusts a later phase (K2). With irregular hints only the long intervals tested it, so the feed was partly stale for up to 36 versions.
Now a hinted version that the calendar puts over two of its intervals before its arrival counts as a test too (`countLateHit`), because a current replica would have returned a later one.
Tests: `TestFastDeviceIsLiveAfterSixHintedVersions`, `js/test/lag-episodes.test.ts` and a shared case. The first six versions stay partly stale, which is 6 minutes at a period of 60 s: their responses are also those of lagging replicas.
Cost: a hinted source that has always lagged by under a minute (freshness-7) is live in its long intervals after six versions too.

**lag-10.** A restarted peer refuses higher versions whose publish times precede that of its stored value (tooling-10), also if that time was ahead or the provider's clock was set back since.
`TestRestoredPublishTimeThatWasAheadDoesNotKeepAFeedStale` is expected to fail. To try next: accept a publish time that is within seconds of the device's clock while the stored one is after it.
