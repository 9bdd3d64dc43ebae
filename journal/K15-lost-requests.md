# K15: a stopped feed whose fetchers crash in a row is fetched over 8 times (open)

**From** the project's earlier records; the history tester (a model) saw 13 requests in 42 s.

**Cause.** An unanswered request stops counting when the contract says that its version is replaced.

**Attempt.** Unanswered requests counted for 10 minutes, unless the provider was slow, and the last four were 2, 8, 32 and 128 s apart.
Of 3,000 random worlds only three with a split then exceeded the 8. But a healthy feed stopped for 10 minutes after seven crashes in a row, and five withholding members were enough to hold it up for over a minute.
Four fault tests in `lost_winners_test.go` and `fault_test.go` require otherwise, so it was undone.

**Why both cannot hold.** After eight requests with no answer, the survivors know the same whether the feed has stopped or not. The ninth request breaks the limit in one case, and its absence stops the feed in the other.
Likewise any request can reach a lagging replica that returns a version which has had its 8.

**Tests.** `TestFetchersThatCrashInARowBuyAStoppedVersionAtMostEightTimes` and `TestNoVersionIsFetchedOverEightTimesWhenFetchersCrashAndTheFeedStops` are expected to fail.

## Failed requests

Once the checker counted them ([T2](T2-failed-requests-in-the-checker.md)), seed 12 of `TestRandomFaults` had a quiet version with four throttled requests and five answers. The ledger counted no failure toward a version.

**Fix** (`schedule/failed_requests.go`). If the first answer after an outage shows a version that has outlasted its contract, up to four of the failures count toward it. Two requests are always left for the end of the pause.
`TestFailuresOfAShortOutageCountTowardAStoppedVersion`. Cost: a pause that overlaps an outage has fewer requests, so its end is found later ([bill-4](bill-4-feeds-late-after-a-provider-restart.md)).

**Open.** A longer outage passes 8 before any answer can show that the version has stayed, and holding it to 8 would leave every outage unprobed for minutes. `TestFailuresOfALongOutageCountTowardAStoppedVersion` is expected to fail.
The failures of a whole batch, and those of a feed without a longest interval, are not charged either.
