# tabs-6: after a lag, a quiet sampled batch stayed stale for as long again

**Found by** the tabs tester (a model). A regression from the fix of pages-7.

**Symptom.** After a stuck replica had answered for 25, 45 and 90 s, all 8 items were stale for 11, 40 and 92 s in `mesh` mode, while a request was paid every 2 s.

**Cause.** In a quiet batch only the older items can show that the lag has ended, and they backed off.

**Fix.** A sampled feed's updates are its periods, so naming it in a request that its siblings pay for exceeds no limit. Once its older versions have lasted 5 s, such a response counts as its sample (`HasSampledSibling`).
That ends when the item returns or another one advances. An item that has then gone back for good no longer makes a response outdated, unless another item shows a lag that nothing has refuted.

**Test.** `TestSampledBatchIsLiveSoonAfterALongLag`.

**Cost.** The requests of such an episode name the older items too. Feeds that are not sampled still back off, as their limit of 8 requests per version requires.

**Failed attempt.** Without the last rule, the items began to back off only when a sibling advanced, and their first retries made the batch stale again.
