# T1: the property tests left out what broke the promise

**Found by** a model that read the tests' history.

**How it showed.** Unanswered requests were left out of the 8. The average was checked only in windows that end at a request, with a further update and a further minute of updates, and not where a pause met an outage, crashes or failures.

**Fix.** `findWorstWindow` checks every window exactly, and `countMaxPerVersion` counts every request. All 2,000 random worlds can have a pause. `schedule/irregular_provider_test.go` adds 20 providers that skip slots, slow down or leave gaps in their numbers;
eight feeds of each must keep 1.5 with no allowance.

| worlds | 8 per version | 1.5 per update, plus 8 |
| --- | --- | --- |
| splits and outages | holds | holds |
| pauses, missed slots, crashes or random failures | holds, unless fetchers crash while the feed breaks its contract ([K15](K15-lost-requests.md)) | expected to fail ([K17](K17-quiet-feeds.md)) |

The former, weaker bound still runs on all worlds that it covered, so that those cannot get worse.
