# pages-7: a stuck replica's batch was live again after two requests

**Found by** the pages tester (a model), in browsers. It is the remainder of K2b in `mesh` mode.

**Symptom.** All requests of a batch of 8 went to a stuck replica on which two items were older. An item that had changed on the primary was live with its old version in 53 to 55 of 60 readings.

**Cause.** Only the items of one request were compared. The refused ones back off, so the others confirmed each other in the requests without them.

**Fix.** An item's evidence records that it was older, in two spare bits, and the item counts in responses that lack it (`batch/older_versions.go`).
That ends when it is accepted again, or when another item shows a response to be later than its known version: by being ahead of a version that was confirmed since, or by having caught up itself.
An outdated response no longer gives an item its first lease, and such an item vouches only after 10 minutes, which is final-1 and pages-3 for groups.

Keeping the refused items in every request was rejected: it would name their version over 8 times.

**Tests.** `internal/core/lagging_batch_test.go`.

**Cost.** Simulated with 2% of the responses lagging (100 tabs, 200 feeds, seeds 1 to 4): 6.0, 7.6, 10.7 and 6.9% stale before, and 6.4, 7.8, 8.5 and 6.8% after, for the same bill.
After a long episode, a batch in which nothing changes is stale until its older items are requested again, which a sampled batch does at once (tabs-6). If two items have gone back for good, it is stale until any item changes, as a polled one is (hooks-4).
