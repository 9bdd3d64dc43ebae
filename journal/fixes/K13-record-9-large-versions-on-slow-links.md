# Large versions were not saved over slow links

Ids: K13, from the project's earlier records, and record-9, found by the record tester (a model) on real processes. **record-9 is fixed, and K13 as far as the link allows.**

## A relayed link that is too slow (K13)

With a fourth device a spare saves every version. With three, and 150 KB every 2 s over a relayed link at 5% loss, 1 of 90 versions was saved, although the link carries about half of them.
Every copy waited behind the earlier ones, and reached the queue's timeout of 15 s when it was partly sent.

The root now sends no new large copy while one has waited 5 s for that link, and 44 of 90 are saved (`TestOverloadedRelayedLinkSavesWhatItCanCarry`). The rest exceeds the link's capacity, and a mesh of three devices has no other path to that holder. Those versions are not reported saved.
`TestEveryVersionIsSavedOverAnOverloadedRelayedLink` is expected to fail.

The other half of K13, a saved version under three running holders for 46 s, is the subject of [the repair of replicas](storage-6-replication-until-acknowledged.md). Two audit runs then had at most 2.8 s (`restart` 3101) and 15.1 s (`unreliable` 3102, with its partitions).

## The largest content at 1 Mbit/s (record-9)

Eight peers watched one feed of 262,000 bytes every 12 s. Most versions never reached three holders, and each cost 1.7 to 1.9 requests.

One copy takes 2.1 s. The root had six children, and sent four more copies to replicas and spares that were those same children, so its queue held over 20 s of work per period. The copies for storage came last, and timed out.

Now a replica that is the root's child is asked first, and stores the update that it has received (`TestReplicaThatWatchesALargeFeedGetsOneCopy`: 2 copies in place of 3.5). A copy of an overdue, unsaved version goes ahead of the updates.

| simulated without probes, six seeds | versions saved |
| --- | --- |
| before | 48 to 72% |
| children are asked first | 52 to 88% |
| and overdue copies go first (chosen) | 52 to 88%, with a mean of 72 to 80% in two variants |
| children are asked first, and a holder's slots ignore its children on the route | 68 to 96%; not kept, because it changes every large tree |
| the fetcher's publication goes first too | 60 to 92%; not kept |

### The bill

We first blamed the tree. With a tree that worked, each update still cost 2 requests, and a trace showed why. A member keeps a result until its content arrives, and looks at it again every half step.
Each look counted as hearing the fetcher, so after four steps the message seemed late, and the fetcher was dropped from the shortlist as slow, together with its deadline. The next member then fetched.
The root's relay of that result, which waits for the content too, dropped the fetcher at the others, whose lists then differed in the next round. Now a result is on time until the delivery timeout of its content (`hearFetcher`).

### The saves

The extra fetches had been rescuing versions. The rest is copies that fill the root's uplink. These rules (`slow_content.go`) apply only to a peer whose uplink takes 1 s or more for one copy:

- a holder's slots ignore its children on the route, which leave only for a slot;
- no backup parent is taken, also not by a signed feed's watcher, while the parent answers and the update may still be queued;
- a root with two transfers queued takes no spare and sends the spares no new version, unless a storage fails or is missing.

| the core's test network, 20 versions per seed | saved, worst seed | requests for 25 updates |
| --- | --- | --- |
| before, 8 seeds | 18 | 49 to 57 |
| slots and backups alone, 6 seeds | 20 | 48 to 56 |
| only the member's own look is on time, 6 seeds | 14 | 36 to 41 |
| `hearFetcher`, 6 seeds | 14 | 26 to 28 |
| and spares, 10 seeds | 9 | 26 to 31 |
| and slots, 10 seeds | 18 | 26 to 27 |
| and backups (chosen), 16 seeds | 20 | 25 to 27 |

Sending every copy for storage ahead of the updates gained nothing more. Test: `TestLargestContentIsSavedAndBoughtOnceOnSlowUplinks`.

## Cost

A replica that is a child saves content of 32 KB or more one round trip after its update.
If a fetcher crashes while it sends, the next member now waits for the whole delivery timeout, 17 s for the largest content, and not 2.5 s. On such a slow uplink a parent that withholds that content is replaced after a period and 18 s.
