# lag-5: an episode of lag turned off the stall mark for an hour

**Found by** the lag tester (a model), on real processes.

**Cause.** A replica that catches up skips versions, so the last one before seems to have lasted for over 5 s. The feed then counted as one that rests.

**Fix.** Such a gap is no rest if the feed has met a lagging replica in the last 10 minutes. Tests: `TestStallOfABusySampledSourceIsMarkedAfterAnEpisodeOfLag`, `js/test/lag-episodes.test.ts`.

**Cost.** Without `maxIntervalMs`, each rest of a busy feed is stale while its replicas lag.

**What remains.** An earlier stall or a restart still has that effect, as in field-2. A jump of the version does not show a stall, because versions that are times or block numbers jump after a rest too.
