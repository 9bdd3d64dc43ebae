# ledger-11: quiet or unknown feeds kept a healthy batched feed from loading

**Found by** the ledger tester (a model).

**Symptom.** Beside five quiet or unknown feeds of another peer, a healthy feed's first value took up to 110 s.

**Cause.** Their retries put the group's ledger in debt, and a new feed had no allowance of its own.

**Fix.** A feed's first request passes the group's ledger, unless the share is under three quarters. Its updates then repay the debt. A tab's own ledger yields once to each feed that the tab watches, and the group's root calls for volunteers among the new feed's watchers.

**Option not taken.** An income of 8 requests per enrollment could be spent by the quiet feeds, and any peer can enroll feeds.

**Receive-only watchers** cannot volunteer, and waited 61 s. A tab's own ledger therefore also yields to the first requests of other tabs' feeds: 4 at once, and then one per 150 s, because any peer can enroll feeds.

**Tests.** `TestHealthyFeedLoadsBesideQuietOrUnknownOnes`, `TestHealthyFeedOfAReceiveOnlyWatcherLoadsBesideQuietOnes`, `TestOtherTabsNewFeedsPassATabsOwnLedgerAtABoundedRate`.

**Cost.** A modified peer can add up to 8 requests in 10 minutes to the bill of each member of a group.

**Limits.** Until the debt is repaid, the feed is requested about every 10 s. The first value still waits if all members are in debt and have used those 4 requests.
