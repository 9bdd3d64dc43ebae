# guards-9: records of invented feeds exhausted a peer's memory

**Found by** the tester of guards against bad input (a model).

**How it showed.** 7,400 publications of 256 KiB, each for another invented feed, took a router to 4 GB.

**Cause.** Each feed keeps its latest record outside the store, and only the number of feeds was bounded. The same held for a kept result, a group's table, and `fetcher.connections`, which had no bound at all.

**Fix.** Each tick adds up the bytes that the peer keeps for other peers, and releases what exceeds 64 MiB. See [capacity](../capacity.md). Providers that the peer has never used itself are forgotten from 256 on.

**Test.** `TestRecordsOfInventedFeedsTakeBoundedMemory`.

In Chromium, after 3,000 such publications (750 MiB), the receiving Worker had 236 MiB of WebAssembly memory.

**Cost.** One pass over the feeds per second, on peers with 32 or more.
