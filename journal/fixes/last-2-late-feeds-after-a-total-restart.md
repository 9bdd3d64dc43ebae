# last-2: after all peers restarted, feeds were up to 51 s late

**Open, without a test. Found by** the independent check (a model), in one of two total restarts of 12 real peers.

**How it showed.** 11 subscriptions of 3 feeds were 30 to 51 s late. One peer showed `request_capped` while two others fetched the feed about every 3 s. In 41 s, 25 displayed updates got no `saved` event, although 18 of them had three holders or more.

**Cause.** Not traced. The restarted peers may have formed two meshes that merged late.
