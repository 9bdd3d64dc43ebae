# Rendezvous hashing, and the overlay that makes it routable

## Problem

A version must be stored on three peers that any tab can find later, and every watcher must find the feed's updates.
No tab knows more than about 60 of the 150,000 others.

## What the research says

Rendezvous hashing scores each candidate by a hash of key and candidate. The ranking names the backups, needs no size
estimate, and changes only where a winner leaves or arrives. It gives one winner only if everybody scores the same
member list. Scored among neighbors, it gives n / (d + 1) winners.

`key XOR peer id` is also such a score: ids are uniform, so each key ranks the peers in its own order. Unlike a
general hash, it can be followed greedily. A peer that has one link in each non-empty XOR bucket can always either
name a neighbor with a better score or know that it has the best. That is Kademlia's invariant, and the union of the
routes to one key is Scribe's tree.

## Decisions

- **Holders** are the peer with the best score (the root) and its two best-scoring neighbors. They need not be exactly the
  best three, because every holder reports to the root wherever it sits ([durability.md](durability.md)).
- **Slots.** A slot is a bucket and the next bit of the distance. XOR is symmetric, so one link fills the same slot at both
  ends. Two slots per bucket correct 3 bits per hop on average (one for the bucket, one for the slot, one by luck) with
  2 log2(n) links. Radix 4 corrects 2.67 bits with 1.5 log2(n). Three slots per bucket would correct 3.5, but a newcomer's
  link usually lands in a slot that the other side has filled, which adds about 30%, and 46 slots would exceed the limit of 64 links.
- **A peer with no closer neighbor is not yet the root.** In a 60/40 partition a quarter of the smaller side's buckets lose all their
  links at once, and each such peer would start buying. A root first looks the feed up through two distant neighbors,
  with itself excluded from the route. That takes half a second, needs no size estimate, and repairs the bucket when it fails.
- **Two-step dialing.** An offer could be routed to a region and accepted by whoever it reaches, saving a round trip. But Chromium
  counts closed connections against its limit of 500 until garbage collection, so a cheap lookup goes first.

## Rejected without building

A mesh per feed needs up to 875 links for a tab with many feeds. Flooding every announcement costs 229 kbps per copy.
