# T5: nothing bounded the skipped probes

**Found by** reading the checks. A probe is skipped if its tab calls itself not joined, so a product that always did would fail none.

`TestTabsThatHaveAPathToTheMeshSkipFewProbes` now allows one in 20, with no fault, a tracker outage and a 70 / 30 split. The three runs skipped 2, 2 and 29 of about 1,100.
The random schedules still have no such bound, and their exemption for partitions that end without a tracker is K10.
