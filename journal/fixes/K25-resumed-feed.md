# K25: a feed that resumes is up to 5 minutes late (open)

**From** the project's earlier records.

**Why no fix exists.** A stopped feed may be requested 8 times in 10 minutes, so some gap is at least 75 s, and the feed can resume at its start. Finding short pauses soon takes the first five requests, which leaves gaps of up to 5 minutes.
The feed is marked stale meanwhile. A side with a limit of 3 stops because a further request could be a version's ninth. After 16 answers without an accepted version the ledger cannot list another, and so cannot rule that out.

**Test.** `TestFeedThatResumesIsFoundWithinTheFreshnessBound` is expected to fail.
