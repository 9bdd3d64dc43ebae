# After a split, a peer kept relayed links and stopped replicating

**Found by** the history tester (a model), under load: after a split had ended, one peer of 6 kept 2 connections for over 2 minutes, and 86 fetched versions never reached three holders.
A split in halves for 50 s, with 270 batched feeds on 6 native peers, repeats it: 7 to 10% of the later versions had fewer than three holders.

**Cause.** The tracker is reachable from both sides of a split, so offers are answered and their dials fail. Such a peer counts as unreachable for 60 s, and gets a relayed link if it is needed within that time. Nothing ever replaced a relayed link.
The peer in the record had three of them through one neighbor, which share that connection's congestion window. It sent about a fifth of its usual bytes. A congested root postpones its copies and queries, so it never caught up.

**Wrong guess.** A false root. The peer was the closest one to the feeds that it failed to replicate. `LinkCount` counts only connections, which hid the relayed links.

**Fix** (`direct_dial.go`). The end with the lower id dials a relayed link again: after 5 s, and then at intervals of the link's age, up to 5 minutes. The connection takes over the existing link, so subscriptions, replicas and clock offsets stay, and a failed dial changes nothing.
Closing the relayed link first would interrupt peers behind symmetric NATs at every attempt.

**Result.** In the same run all 15 pairs were connected 20 s after the split, and every version had three holders.

**Tests.** `TestAMeshHasOnlyDirectLinksAfterASplit`, `TestARelayedLinkStaysUsableWhileItBecomesDirect`.

**Cost.** A pair that cannot connect makes about six failed dials in its first 5 minutes, and then one every 5 minutes. Offers have a new purpose on the wire. [K21](K21-K28-late-after-splits.md) shows in more seeds.

**What stays.** Where a relay is the only path, its capacity still limits what is saved (K13).
