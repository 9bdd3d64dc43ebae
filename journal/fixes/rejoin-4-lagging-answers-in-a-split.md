# rejoin-4: lagging answers during a split stop a batched feed for minutes

**Found by** the rejoin tester (a model). Open.

**Symptom.** Batched feeds had `as_of` and publish times. Half of the answers lagged by 9 s during a split of 5 and 2 peers for 30 s. Then 1 to 3 of 70 healthy feeds had no request for over 150 s, and one for at least 425 s. At b70e30f it was 22.

**Probable cause.** Most had three answers for their version. With the requests that are assumed for the other side, that reaches 8. This was not traced. See also [queue-3](queue-3-lagging-answer-charged-as-a-pause.md).

**Fix.** None was tried, for lack of time.

**Test.** `TestBatchContinuesAfterLaggingAnswersDuringASplit` is expected to fail. Without the lag, its first five seeds pass.
