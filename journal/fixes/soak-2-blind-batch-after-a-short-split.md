# soak-2: after a short split, a healthy batched feed without intervals had no request for minutes

**Found by** the tester who repeated the load record (a model), at b8ec294: 2 and 5 of 36 feeds.

**Cause.** A version without a longest interval was charged for the other side's requests as soon as it seemed overdue. It is the cause of resume-2, whose fix a31186c came after that commit, and whose test covers it.
With that fix the tester's script passed: 0 of 48 feeds.
