# A neighbor evicted a signed feed's clock, and replayed it as live

Id: guards-4. Found by the guards tester (a model).

Gossip creates a clock for any key, and the oldest of 256 was evicted. A new clock rested on the sender's record and report alone.

The clock of a watched feed is now never evicted, and goes first in gossip, where invented keys could also displace it. Unknown keys are still accepted, because a new tab needs reports before it subscribes.

Test: `TestInventedProvidersDoNotEvictTheClockOfAWatchedFeed`. Cost: none.
