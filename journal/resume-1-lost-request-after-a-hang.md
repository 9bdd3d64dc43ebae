# resume-1: after a provider's hang, one reload stopped a healthy feed for 10 minutes

**Found by** the resume tester (a model), as a regression of the fix for [K15](K15-lost-requests.md).

**Symptom.** The provider withheld its responses for 100 s and recovered. The fetcher of the request after its first answer left during that request, and no further request followed.

**Cause.** One lost request started the limit for fetchers that crash in a row, and that limit included every earlier unanswered request. The six that had timed out in the hang were still listed, and with the answer they made 8.
Early polls, or the answers of two sides of a split, could fill the list in the same way.

**Fix** (`schedule/lost_requests.go`). The limit starts after six lost requests in a row, and counts only those and the version's answers. Other unanswered requests count as they did before K15: for 10 minutes once an answer shows that the version has outlasted its contract.

**Test.** `TestFeedContinuesAfterAHangAndLostRequests`.

**Cost.** A version that has had over two answers before it is overdue, then stops, and whose fetchers then crash in a row, gets those answers plus six requests. `TestLostRequestsAfterManyAnswersKeepTheVersionLimit` is expected to fail.
