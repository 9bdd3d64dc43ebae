# Large versions were not saved over slow links

Ids: K13, from the project's earlier records, and record-9, found by the record tester (a model) on real processes. **Both partly fixed.**

## A relayed link that is too slow (K13)

With a fourth device a spare saves every version. With three, and 150 KB every 2 s over a relayed link at 5% loss, 1 of 90 versions was saved, although the link carries about half of them.
Every copy waited behind the earlier ones, and reached the queue's timeout of 15 s when it was partly sent.

The root now sends no new large copy while one has waited 5 s for that link, and 44 of 90 are saved (`TestOverloadedRelayedLinkSavesWhatItCanCarry`). The rest exceeds the link's capacity;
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

The rest is in the tree and the election. A root whose children on the route fill its uplink offers no slot, and only placed watchers offer one, so nobody is ever placed. Updates then take over 5 s, watchers take backup parents,
and members fetch again because the content is late, which adds copies. Next to try: the slot rule above, together with timeouts for backups and members that follow the content's size.
`TestLargestContentIsSavedAndBoughtOnceOnSlowUplinks` is expected to fail.

## Cost

A replica that is a child saves content of 32 KB or more one round trip after its update.
