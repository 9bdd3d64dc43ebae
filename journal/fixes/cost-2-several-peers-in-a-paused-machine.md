# cost-2: peers that were paused together made others' leases late

**Found by** the core's second tester (a model), against the fix of [core-5](core-5-pause-of-a-virtual-machine.md).

**How it showed.** A virtual machine with two peers was paused with both clocks, beside one other peer. That one read feeds without usable times as live up to 15 s after the next publication.

**Cause.** A peer noticed its stopped clock when most of its links showed the jump. The links within the machine show none.

**Fix.**

- A link with a base round trip of at most 5 ms may be within the machine, so it no longer counts against a stop.
- If too few links show a jump, a native peer takes a sample of its reference clock, which no neighbor can influence, and accepts the stop if that is ahead of its bounds.
- A peer that has accepted a stop tells the neighbors whose links showed none, in a message that 0.4.0 drops. It counts there as that link's jump, and only if the link's offset is unchanged.
- For 2 s the peer also takes the times of those neighbors as earlier by the stop.

**Failed attempts.** The first rule alone, and then with the message, failed about a third of the seeds. One peer had forgotten its times, and took them back from another that needed 150 ms more to hear from its own outside link.
Without the reference clock, the tester's script still failed, because all its links have 80 ms of latency, also those between the paused peers.

**Tests.** `TestStoppedClocksOfMostPeersMakeNoLeaseOfAnotherLate`, with 80 ms and with 1 ms between the paused peers: no late lease in about 1,000 runs.
The tester's script on real peers had 39 and 49 late leases with 2 of 3 and 3 of 5 peers paused, and now has none (one run each).

**Cost.** After such a pause the feeds can take 20 s to become live, as when [all peers were paused](soak-1-all-peers-paused-together.md). A modified neighbor can cause one request for the reference clock every 10 s.
It can also make a peer forget its times if all other links of that peer have under 5 ms. Before, it needed most of the links.

**What remains.** As for one peer, nothing shows a pause that has outlasted all of the machine's links to the outside. A browser takes no sample on request, so it needs the majority if its links within the machine take over 5 ms.
