# After a reorg to an earlier timestamp the orphaned state stayed live

Id: connectors-7. Found by the connectors tester (a model), in Chromium against anvil.

Other content of the known version with an earlier publish time always counted as a lagging replica's, also with `hasReorgs`.

A replica that still has the orphan gives the same single response, so one is not enough. New content is accepted when a second request agrees, and content that the feed has already replaced after three in a row over 5 s.
The display no longer refuses such a record for its time. Accepting the first response was rejected: every lagging answer after an ordinary reorg would bring back the orphan.

Tests: `TestReorgToAnEarlierPublishTimeIsFollowed` and two shared cases. Cost: one more request per such reorg.
