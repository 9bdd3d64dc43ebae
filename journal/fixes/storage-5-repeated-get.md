# A repeated Get of a large version took 12 s

Id: storage-5. Found by the storage tester (a model), on real processes.

A second call for the same version of 255 KiB took 12 s on loopback. A holder does not repeat a large answer while it may be in transit, which it estimates as 10 s for that size.
It could not tell a retry from a new call of the same peer.

An attempt now carries the range of the caller's pending calls for its version, and a holder suppresses an answer only while one of the calls that it has answered is still pending.
Test: `TestRepeatedGetOfALargeVersionIsAnsweredAtOnce`. An attempt grows by about 3 bytes.
