# tooling-1: a private subscription after a restart deleted saved public versions

**Found by** the tooling tester (a model), on real processes.

**How it showed.** One release declared a source private and another public. The peers of the first held the public feed, restarted and subscribed at once. 0 of 6 saved versions could be retrieved.

**Cause.** A private subscription dropped the public versions under its id if all were restored, taking them for the peer's own former use. That is true of every holder just after a start.

**Fix.** The rule is gone. Those versions were sent to the mesh when they were fetched, and other holders have them, so deleting one copy kept nothing private.

**Test.** `TestPrivateFeedNeverReachesStorage` required an empty disk. It now requires that the disk has exactly the earlier public versions, and that another peer retrieves them.

**Cost.** After a source has become private, its last public versions stay on their holders like those of any feed that nobody watches.
