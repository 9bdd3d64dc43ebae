# A `Get` failed although a holder had a path of links

**Found by** `TestRandomSplits` seed 9, once the fix of [a stopped long poll](long-poll-with-answers-of-earlier-versions.md) had changed the packets. A call that began 4 s into a split in 12 sides, with the tracker down, failed after 30 s.

**Cause.** The caller's side had 24 tabs and one holder, three hops away. The holder had two working links, and soon one, both to tabs that delayed their packets by 3 s. No route led to it, so only a flood could find it.
The branches of a flood divide its 128 messages and do not know each other's recipients. The holder's neighbor got five copies of one flood, each with a budget of 0 or 1, and spent them on its first links, whose peers already had one.
The order of the links is fixed, so all four floods omitted the holder.

**Fix** (`flood_extension.go`). A recipient that has lost links, and has at most six neighbors for which it has no budget, asks those too. It does so once per flood, and those copies are not passed on.
With only this fix added, seed 9 passes: the second flood reaches the holder, and its answer arrives 13 s into the call.

**Tests.** `flood_extension_test.go`. Without the fix, 4 of the 6 seeds of `TestGetReachesAHolderWithOneLinkToADenseSide` fail.

**Cost.** Up to six more messages per flood from each recipient that has lost links. None while no peer has.

**What remains.** A flood is still bounded. It omits a holder that is two hops beyond its budget, or whose neighbor has more than six others to ask or has not yet noticed the loss of its links. No test shows that.
