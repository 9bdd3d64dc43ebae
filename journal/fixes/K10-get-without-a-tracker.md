# Get after a partition that ends during a tracker outage

Id: K10. From the project's earlier records; the history tester (a model) reproduced it on real processes. **Partly fixed; the rest has no fix.**

After a partition of 45 s that ended while the tracker was down, joined callers could not retrieve versions from running holders on the other side. The same holds for a leaf that has lost both routers during an outage.

WebRTC fails a link after 15 to 31 s of silence, and a new link needs an offer and an answer that travel over some other channel. When all links between two sides have failed, the tracker is the only such channel,
so no protocol can connect them before it returns. A browser cannot listen for a connection, and an ICE restart needs signaling too.

Native peers could reconnect through fixed ICE credentials and known addresses, which is a new feature and does not help browsers. A second tracker avoids the case.

## What a peer can know

A peer whose component has under three quarters of the share, and which cannot reach the tracker, now reports that it is not joined. It still pays its share, delivers and serves.
Test: `TestJoinedCallerRetrievesAfterAPartitionThatEndsWithoutTheTracker`. A leaf that has lost both routers has no share, and was already not joined.

Most peers of a large mesh never dial the tracker, and stayed joined (K10b: 1,000 simulated tabs, split 60 to 40 during an outage). They now go by their routers' report of the outage.
Test: `TestNoTabOfASideWithoutTheTrackerReportsThatItIsJoined`. That scenario had 7 failed calls by joined callers and has 2, which began 0.05 and 5.1 s after the split. No peer can know of a split at its start.

The larger side of an unequal split cannot tell it from the crash of a few tabs during an outage, after which it must stay joined: the two executions give it the same packets.
`TestJoinedCallerOfALargeMajorityRetrievesAfterAPartitionThatEndsWithoutTheTracker` is expected to fail.

## Seed 7009 of `TestRandomSplits`

It had one failed probe, which was suspected to be a loss. A trace shows none: 25 holders had the version throughout. The call began 50 ms after a split into 17 sides that lasted 31 s.
The caller's side had three tabs, and the caller had no link to the other two, both holders. It reported that it was not joined after 2 s, and all three were on the tracker from the third second.
The tracker gives offers to random members, of which it had about 155, and the caller got no link in the remaining 27 s. The two others met within 2 s.
The tracker's protocol cannot address an offer, and the caller did not know their ids, so no number of offers makes the meeting certain. The checker counts the call because the caller was joined when it began.
