# tooling-3: after an upgrade or a rollback, `Get` returned a withdrawn fork

**Found by** the tooling tester (a model), on real processes.

**Symptom.** A holder returned with a record that release 0.2.0 had stored in epoch 1. It outranked the saved replacement, whose publish time was later.

**Cause.** A record that leads in both epoch and revision wins, because its fetcher has overruled the other's times. Revisions of 0.2.0 are counts, mostly zero, and a missing comparison of revisions fell back to the epoch, which then led in both.

**Fix.** That rule needs two revisions that are times. Otherwise the provider's times decide, and without any the record of this release.

**Tests.** `TestPublishTimesOrderForksOfDifferentReleases`, `TestGetFollowsAReorgOfAnEarlierReleasesRecord`.

**Cost, and what remains.** An epoch overrules the publish time of a record of 0.2.0 only together with a later `as_of` (`TestAsOfOrdersForksOfDifferentReleases`). Without `as_of`, if the version that is current during an upgrade has a reorg to an earlier timestamp, `Get` returns the orphan, and a peer that showed it is stale until the next version.
The two records are then the same as after a rollback that saved an ordinary reorg, which the tester met in 2 of 630 calls. `TestGetFollowsAReorgOfAnEarlierReleasesRecordToAnEarlierTime` is expected to fail.

**Rejected.** The timed revision could be compared with the other record's publish time. But a block's timestamp precedes its arrival by seconds, and the feed's clock is a device's, so an orphan can seem to be served after its replacement.

**Failed attempt.** The root gave the old record a timed revision before overruling it. Former holders are sent only other content, so they kept the count, and their copy still won.
