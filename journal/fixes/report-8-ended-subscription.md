# report-8, app-15: a subscription that had ended was not made again

**Found by** the tester of public reports and the application tester (models).

**How it showed.** A feed stayed stale for over 200 s while the connection served the others.

**Cause.** Only the silence of a whole connection led to a new request.

**Fix.** A feed that has failed, is overdue, or has had a value that was not accepted is subscribed again, or else gets a new connection. The waits grow fourfold to 5 minutes, and the mesh leaves three requests of the version to takeovers.

**Test.** The faults `endSilently` and `endWithError` of the model tests, `TestFeedThatStopsCostsAtMostEightRequests` and its TypeScript twin.

**Cost.** A feed that stops costs up to 8 requests in its first 7 minutes, in `direct` mode too. There, a source without `unsubscribe` pays for a whole connection each time.
