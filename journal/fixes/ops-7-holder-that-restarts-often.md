# ops-7: a holder that restarted often returned expired versions to the others

**Found by** the operations tester (a model).

**How it showed.** One of four holders ran for 12 s at a time. After 17 minutes it was full, the others had 3,500 versions in place of 2,710, and only 70 to 80% of the new versions were saved.

**Cause.** A run of under 15 s recorded no age, so that holder's versions never expired. As a feed's root it offered them as young, and a replica asked for every version that it lacked.

**Fix.** A replica, like a root, asks for no version below one that it has expired. A run records its age after 1 s, and then at intervals of an eighth of its time, up to 15 s.

**Tests.** `TestReplicasDoNotTakeBackExpiredVersionsFromARootThatWasStopped`, `TestShortRunsCountTowardTheAge`.

**Cost.** About 20 more small writes in the first 2 minutes of a run that has restored over 6 MiB.

**What remains.** The time for which a holder is stopped still does not count, because no wall clock may delete a version. One that runs half of the time needs twice the room.
In the rerun the three other holders stayed at 2,600 versions, and the script passed with 96% saved in its last 90 s. The restarting one still filled up, and in one minute only 65% were saved.
