# cost-2: peers that are paused together still make others' leases late

**Open.** Found by the core's second tester (a model), against the fix of [core-5](core-5-pause-of-a-virtual-machine.md).

**How it shows.** A virtual machine with two peers is paused with both clocks, beside one other peer. That one reads feeds without usable times as live up to 15 s after the next publication.

**Cause.** A peer notices its stopped clock when most of its links show the jump. The links within the machine show none.

**Why it is open.** A minority of links is what a modified neighbor can supply, which could then reset any peer at will. Two ways are untried: a jump on any link could start a sample of the reference clock, which no peer
can influence; or a neighbor could keep the old offset until the paused peer says that it has forgotten its times, which needs a new message.

**Test.** `TestStoppedClocksOfMostPeersMakeNoLeaseOfAnotherLate` is expected to fail.
