# lag-7, lag-10: stale although the provider is healthy

**Found by** the lag tester (a model), on real processes. Each is the cost of a fix for a wrong answer.

**lag-7.** Without `as_of` or `Date`, a device that is 12 to 30 s fast tests the calendar six times before it trusts a later phase (K2). With irregular hints only the long intervals tested it, so the feed was partly stale for up to 36 versions.
Now a hinted version that the calendar puts over two of its intervals before its arrival counts as a test too (`countLateHit`), because a current replica would have returned a later one.
Tests: `TestFastDeviceIsLiveAfterSixHintedVersions`, `js/test/lag-episodes.test.ts` and a shared case. The first six versions stay partly stale, which is 6 minutes at a period of 60 s: their responses are also those of lagging replicas.
Cost: a hinted source that has always lagged by under a minute (freshness-7) is live in its long intervals after six versions too.

**lag-10.** A restarted peer refused higher versions whose publish times preceded that of its stored value (tooling-10), also if that time was ahead or the provider's clock was set back since.
It now accepts them if neither it nor the record has had an epoch, and two responses give a rate at which the stored version leads to the first of them, within a factor of 2. A withdrawn numbering is further away.
Tests: `TestRestoredPublishTimeThatWasAheadDoesNotKeepAFeedStale`, `TestWithdrawnNumberingThatAdvancesDoesNotReplaceARestoredVersion`. The tester's case is 97% live, against 99% for its control.
Cost: a peer that never saw a numbering withdrawn takes a replica of it for current if it is under about 2 minutes of versions ahead, as a running peer does at any distance.
A feed that has had an epoch, or is signed, stays stale until the times have passed the stored one, because a replica or a relay of the earlier numbering gives the same records.

`TestFastDeviceIsLiveDuringItsFirstSixVersions` and `TestRestoredPublishTimeThatWasAheadDoesNotKeepAFeedWithAnEpochStale` are expected to fail.
