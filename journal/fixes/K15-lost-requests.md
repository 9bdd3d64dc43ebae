# K15: a stopped feed whose fetchers crash in a row is fetched over 8 times (partly fixed)

**From** the project's earlier records; the history tester (a model) saw 13 requests in 42 s.

**Cause.** An unanswered request stops counting when the contract says that its version is replaced.

**First attempt.** Unanswered requests counted for 10 minutes, unless the provider was slow, and the last four were 2, 8, 32 and 128 s apart.
Of 3,000 random worlds only three with a split then exceeded the 8. But a healthy feed stopped for 10 minutes after seven crashes in a row, and five withholding members were enough to hold it up for over a minute.
Four fault tests in `lost_winners_test.go` and `fault_test.go` require otherwise, so it was undone.

**Why both cannot hold.** After eight requests with no answer, the survivors know the same whether the feed has stopped or not. The ninth request breaks the limit in one case, and its absence stops the feed in the other.
Likewise any request can reach a lagging replica that returns a version which has had its 8.

**Fix** (`schedule/lost_requests.go`). The cost limit wins. While the last six or more requests have no result, they count with the version's answers for 10 minutes, whatever the contract says. So five withholding members hold nothing up, and the eighth request waits 30 s. A first form started at one lost request, which caused [resume-1](resume-1-lost-request-after-a-hang.md).
Requests that were slow, or precede a failure, keep the old rule: a provider that hangs and fails in turns would otherwise stop its feeds. So do long polls and batches.

With that alone, real peers still made 9 and 13 requests. Five of ten had crashed within 3 s, among them every member and holder, and no update carries an unanswered request.
A fetcher that restarts now [reports](audit-1-counts-after-lost-disks.md) it from its storage. Two runs then had 8. On the core's test network 1 of 30 such runs has 9, where two members make the last request together; 5 had 9 to 12.

**Cost.** A healthy feed is stale for 30 s after six fetchers in a row have crashed or left during their requests, and for up to 10 minutes after seven, or after six if its version has had two answers. Three tests of such crashes now wait that long for the feed,
and `TestFeedIsLiveTwoMinutesAfterTwelveWinnersCrashInARow`, which has their former deadline, is expected to fail.

**Tests.** `TestFetchersThatCrashInARowBuyAStoppedVersionAtMostEightTimes`, `TestRestoredRequestsOfCrashedFetchersReachTheLimit`, `TestTimeoutsBetweenErrorsAreNotTakenForCrashedFetchers`.
`TestNoVersionIsFetchedOverEightTimesWhenFetchersCrashAndTheFeedStops` is still expected to fail: its model asks only `GetNextRequestTime`, which batches share and which lacks this rule.

## Failed requests

Once the checker counted them ([T2](T2-failed-requests-in-the-checker.md)), seed 12 of `TestRandomFaults` had a quiet version with four throttled requests and five answers. The ledger counted no failure toward a version.

**Fix** (`schedule/failed_requests.go`). If the first answer after an outage shows a version that has outlasted its contract, up to four of the failures count toward it. Two requests are always left for the end of the pause.
`TestFailuresOfAShortOutageCountTowardAStoppedVersion`. Cost: a pause that overlaps an outage has fewer requests, so its end is found later ([bill-4](bill-4-feeds-late-after-a-provider-restart.md)).

**Open.** A longer outage passes 8 before any answer can show that the version has stayed, and holding it to 8 would leave every outage unprobed for minutes. `TestFailuresOfALongOutageCountTowardAStoppedVersion` is expected to fail.
The failures of a whole batch, and those of a feed without a longest interval, are not charged either.
