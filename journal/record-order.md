# One order for a feed's records

## Problem

Where the provider's version does not order two contents, the fetcher's arrival time or the hash did. A late response then replaced later content (history-2), a saved reorg was overwritten (history-3),
and a round that started at epoch 0 was below what the disks held (storage-3, storage-4).

## Options

- **The wall clock at the request.** It is enough on one machine. Devices' clocks are 30 s apart, though, and after one fast device every later fetcher computes "the known value plus one", so two concurrent ones tie again.
- **The provider's publish time as the revision.** All fetchers agree on it, but many sources have none, and a reorg can lead to an earlier one (connectors-7).
- **A clock per feed that travels with the round** (chosen). Two fetchers that share any earlier round, as both sides of a partition do, read the same clock to within the errors of link offsets.
  It follows the wall clocks slowly, because the version of an unversioned feed is documented as a Unix time.
- **Ordering the store by that time and the tree by epoch.** It needs no renumbering, but a holder's latest record and the tree's would differ.

Every record now has a revision, so two fetchers of one content produce different records. The election's duplicate handling and the limit of 8 rely on their being equal, so `Compare` uses the revision only between different contents.
That is not transitive for A, B, A under one version; a peer that meets both records of A keeps the later one.

## Starting above the disks

Giving the fetchers the stored record as their known one would hold back a running feed whenever an old holder returns, and needs a message for batches and another without them.
The root renumbers instead: any peer may sign under `trustPeers`, and the fetchers already continue from a later record in the tree. It applies the fetchers' own verdicts, so a lagging replica starts no epoch.

## Wrong guesses

- A stored revision from a fast clock was first passed by raising the fresh record's revision. That record equals the fetchers' own, so they never adopted it and their clock stayed behind. It now also raises the mesh's epoch, which the application does not see.
- Request times do not order overlapping requests. The test showed content 3 ms older than the previous one, from an offline fetcher. Watchers now skip such a record.
- The clock first travelled only with the round, and a fetcher that continued from the tree took the later of that record's time and its wall clock. `TestContentKeepsTheProvidersOrderUnderRandomFaults` found a side that ran 14 s ahead that way. Updates now carry the clock too.
- The fetcher first compared the tree's record with a batch's known one by `Compare`. The table has 8 bytes of the hash, so the same record seemed later, and a confirmed reorg was refused.

## Limits

A fetcher that has had no round and no update uses its wall clock. If the mesh splits before a feed's first value has spread, or a side starts the feed during a split, the errors of two wall clocks can decide between two forks of a version that is no longer current.
Nothing else relates the two sides' requests. With clocks up to 30 s off and a split in the feed's first seconds, that happened in 1 of 160 simulated runs.

## Cost

6 bytes per `trustPeers` record with a version, 7 per round or batched feed, 1 to 2 per update and 2 more per confirmation, and 14 per subscription. The stored formats are unchanged.
