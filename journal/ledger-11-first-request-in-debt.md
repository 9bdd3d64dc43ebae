# ledger-11: quiet or unknown feeds kept a healthy batched feed from loading

**Found by** the ledger tester (a model).

**Symptom.** Beside five quiet or unknown feeds of another peer, a healthy feed's first value took up to 110 s.

**Cause.** Their retries put the group's ledger in debt, and a new feed had no allowance of its own.

**Fix.** A feed's first request passes the group's ledger, unless the share is under three quarters. Its updates then repay the debt. A tab's own ledger yields only to a feed that the tab watches, and only once, so enrollments cannot raise its bill. The group's root therefore calls for volunteers among the new feed's watchers.

**Option not taken.** An income of 8 requests per enrollment could be spent by the quiet feeds, and any peer can enroll feeds.

**Test.** `TestHealthyFeedLoadsBesideQuietOrUnknownOnes`.

**Limits.** Until the debt is repaid, the feed is requested about every 10 s. The first value still waits if the shortlist is full, or the watcher is receive-only, and all members' own ledgers are in debt.

`TestHealthyFeedOfAReceiveOnlyWatcherLoadsBesideQuietOnes` is expected to fail: the first value takes 61 s.
