# Get after a partition that ends during a tracker outage

Id: K10. From the project's earlier records; the history tester (a model) reproduced it on real processes. **Open.**

After a partition of 45 s that ended while the tracker was down, joined callers could not retrieve versions from running holders on the other side. The same holds for a leaf that has lost both routers during an outage.

WebRTC fails a link after 15 to 31 s of silence, and a new link needs an offer and an answer that travel over some other channel. When all links between two sides have failed, the tracker is the only such channel,
so no protocol can connect them before it returns. A browser cannot listen for a connection, and an ICE restart needs signaling too.

What would make the promise true without connecting them is to report the smaller side as not joined. We did not do that: that side has a share, pays and delivers, and it still serves the versions of its own holders.
Native peers could reconnect through fixed ICE credentials and known addresses, which is a new feature and does not help browsers. A second tracker avoids the case.

`TestJoinedCallerRetrievesAfterAPartitionThatEndsWithoutTheTracker` is expected to fail.
