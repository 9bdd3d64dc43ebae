# core-5: one peer's stopped clocks made other peers show outdated values as live

**Found by** the core tester (a model).

**How it showed.** Both clocks of one peer stood still for 3 to 8 s, as in a paused virtual machine. Peers that had run on time then read feeds without usable times as live up to 10 s after the next publication.

**Cause.** A peer noticed a stopped clock only by its wall clock. Each link saw the jump, and only took a new offset, by which the paused peer's earlier times seemed later by the length of the pause. They then travelled with the round.

**Fix.** A peer whose neighbors' clocks jump ahead by over 250 ms probes its other links. Once most agree it forgets its times, as after a sleep, and adds the lost time to its reference clock.
A neighbor that sees a clock fall behind keeps the old offset for 2 s, which makes no time later.

**Options.** Acting on one link's jump would let any neighbor reset a root at will. Adding the lost time to the peer's own clock looks like a jump ahead to its neighbors, which would add it too.

**Failed attempt.** The neighbor first kept its offset only if the jump was certainly over 250 ms. A packet that has waited through the pause gives wide bounds, so 2 leases in a run on real peers were still late, and 1 of 240 simulated runs. Any jump that may be that large now counts.

**Tests.** `TestStoppedClockOfOnePeerMakesNoLeaseOfAnotherLate` failed 17 of its 24 seeds, and now passes 960 runs. `TestOneNeighborWhoseClockJumpsAheadMakesNoPeerForgetItsTimes`.

**Cost.** For 2 s after a neighbor's short sleep, what it sends seems older than it is.

Several peers in one machine needed [a further fix](cost-2-several-peers-in-a-paused-machine.md).

**What remains.** The paused peer's own reads are late until its neighbors have answered, and for good if it has none, or if the pause has outlasted its links.
