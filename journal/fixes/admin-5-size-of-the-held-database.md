# admin-5: `held-1.db` grew to twice its documented size

**Found by** the operator tester (a model): 191 MiB with 250 feeds of 2 KB, and 108 MiB with content of 30 KB.

**Cause.** The limit of 96 MiB counts records. The database's pages are about half full when a record takes just over half of one.

**Change.** The documents now give both figures. Counting pages would halve what a peer holds, and evict saved versions within their 10 minutes. No code changed, so there is no test.
