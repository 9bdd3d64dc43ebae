# A batched version was never stored if its root had just crashed

Id: record-7. Found by the record tester (a model), on real processes. It had been a lead.

A fetcher displayed a batched version of 2 KB that no holder ever got: 7 of 666 versions under four crashes. `publishItem` sends a version once, and a message of several packets is not rerouted when its link fails.

| option | verdict |
| --- | --- |
| repeat the publication, as for an unbatched feed | a congested fetcher would send a whole batch again, and a root confirms a version only once |
| the fetcher becomes a holder (chosen) | it sends only an inventory, which is repeated until a root has the version, and it answers `Get` meanwhile |

The fetcher keeps each new version until the root confirms its storage, and holds it after 4 s plus its transfer time (`unstored_item.go`).
Test: `TestBatchedVersionIsSavedAlthoughItsRootCrashesDuringTheRequest`. The cost is an inventory every 6 s, for the retention, for each feed whose confirmation was late.
