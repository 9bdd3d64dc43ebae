# cost-2: peers that were paused together made others' leases late

**Found by** the core's second tester (a model), against the fix of [core-5](core-5-pause-of-a-virtual-machine.md).

**How it showed.** A virtual machine with two peers was paused with both clocks, beside one other peer. That one read feeds without usable times as live up to 15 s after the next publication.

**Cause.** A peer noticed its stopped clock when most of its links showed the jump. The links within the machine show none.

**Fix.** A link with a base round trip of at most 5 ms may be within the machine, so it no longer counts against a stop. A peer that has noticed one tells those neighbors, in a message that 0.4.0 drops.
It counts there as that link's jump, and only if the link's offset is unchanged, so a neighbor on the same network that was not paused ignores it.
For 2 s the peer also takes the times of those neighbors as earlier by the stop.

**Failed attempts.** The first rule alone, and then with the message, still failed about a third of the seeds. One peer had forgotten its times, and took them back from another that needed 150 ms more to hear from its own outside link.

**Options.** A sample of the reference clock after any jump would need no majority, but a new effect in every driver, and a reference clock.

**Test.** `TestStoppedClocksOfMostPeersMakeNoLeaseOfAnotherLate`, whose paused peers now have 1 ms of latency between them, in place of 80 ms. It passes 144 runs.

**Cost.** A modified neighbor can make a peer forget its times if all other links of that peer have under 5 ms. Before, it needed most of the links.

**What remains.** As for one peer: nothing shows a pause that has outlasted all of the machine's links to the outside. Peers of one machine whose link takes over 5 ms, as through a TURN server, count as remote.
