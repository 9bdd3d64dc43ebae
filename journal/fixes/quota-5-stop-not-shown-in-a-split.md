# quota-5: a version whose stop a long split has not shown is fetched over 8 times (open)

**Found by** the quota tester (a model). Feeds stopped during a split of 90 s, and one side was killed. Versions had 9 requests with the default timing, and in a batch with only a longest interval. In simulation the default timing had up to 11.

**Cause.** A version is charged for the other side's requests only once an answer has shown that it has stopped ([K14](K14-stopped-feed-in-a-split.md)). A side has used its 4 requests before that: a feed without a contract is never overdue,
and a batched one is charged only from twice its longest interval. When the share returns, the next request is the ninth.

**Failed attempt.** Charging a batched feed as soon as it is overdue kept the limit in 30 of 30 simulated runs, where 11 of 20 had exceeded it. But a pause of 18 or 25 s in such a split then ended about 280 s late in 21 of 24 runs, in place of at most 17 s. It was not kept.

**Why no fix exists without a contract.** A feed that has published again and one that has stopped give the remaining side the same four answers. Only a request tells them apart, and withholding it would stop the healthy feed for 10 minutes.

**Test.** `TestVersionThatIsNotChargedInALongSplitKeepsItsLimit` is expected to fail.
