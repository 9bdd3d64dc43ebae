# record-8: a newcomer just after the tracker's restart takes a second share

**Found by** the record tester (a model). **Open.**

**Cause.** The mesh redials after a backoff of up to 8 s, and a tab that is alone on the tracker claims the share after 0.7 s. Only a tab that has itself failed to connect knows of the outage. A stopped version was so fetched 10 times.

**Options.** The newcomer has the same inputs as a site's first visitor, so either every first visitor waits 12 s, or the tracker says how long it has run. `fetchmesh tracker` could add that to its reply.
Other trackers would not, and every new deployment would wait in its first 12 s,
as would every demo and test that starts a tracker. Nothing that the mesh does can help, because it has no channel to the newcomer until it has redialed.

**Attempt.** A lone tab waited 12 s in place of 0.7 s for its second count (`RecountDelay`), and then took no second share in any of 10 seeds. Every first visitor of a site would pay that wait,
to save a few seconds of double spending after a restart of the tracker, so it was undone. The test at first failed even so: it took the share that a hello brings, before the link is in the table, for a second one. It now compares the grants.

**Test.** `TestNewcomerAtARestartedTrackerTakesNoSecondShare` is expected to fail.
