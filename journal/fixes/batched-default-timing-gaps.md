# Batched feeds with the default timing had gaps of 33 s

**Found in** the project's earlier records.

**Cause.** Without a longest interval, a plan takes a version for overdue after four polls, and the next comes about 35 s later. In a large group a feed joined each of the others' requests, so its four polls were over in about 7 s.

**Fix** (`Item.spreadPolls`). Such a feed joins a request early only after half of its mean interval. If its version is younger than twice that mean, the fifth poll follows after two thirds of its age, and at least 5 s.

**Failed attempt.** The first rule alone raised the live time from 55% to about 93%, but four polls still ended at 11.7 s, and the gaps stayed.

**Test.** `TestBatchedFeedsWithTheDefaultTimingHaveNoLongGap`. Simulated, 17 feeds with intervals of 2 to 12 s: the longest delay fell from 34 s to under 12 s, and the live time rose to 99%.

**Cost.** About a sixth more requests for 17 feeds, and a quarter more for 3. A real pause has one request fewer.
