# A burst of `get` calls kept the holders saturated, and stopped saving

Ids: limit-4 and open-16, found by the limits tester (a model) and the independent check; state-6, found by the state tester (a model); and the part of open-26 that follows from them. [The queues' expiry](limit-4-queue-expiry.md) is a separate fix.

**How it showed.** After 300 calls for 12 KB in 10 s, one call every 2 s kept three uplinks of 1 Mbit/s full, and no version was saved for minutes. 250 concurrent calls for compressible versions of 250 KB all took over 10 s.

**Cause.** Answers waited in one queue of 512, ahead of all updates and copies. Each retry added a copy at up to three holders, and from the third attempt each of them sent it twice. A version that was restored or had come as a delta was deflated for every answer.

**Fix.**

- A holder refuses a retry's answer of several packets while another has waited 250 ms, so it queues none while the first copy waits. For a first attempt the limit is 4 s. A root then passes the attempt to one other holder.
- For 10 s after a refusal it sends one copy, and tells the next holders that it has.
- An interactive transfer that has not started expires after 8 s. Delayed updates and copies get every second fragment, and a backlog of short answers no longer exceeds the window.
- A held version keeps its deflated form while there is room. The first answer still pays for that, but only when those before it have started.

| simulated: 20 tabs, 20 calls a second for 12 KB, seeds 1 to 6 | late or failed calls of about 2,900 | stale, % | saved, % |
| --- | --- | --- | --- |
| with the queues' expiry | 73, 640, 3, 1,565, 0, 796 | 12, 63, 19, 77, 0, 62 | 53 |
| refusal, expiry after 4 s, every second fragment | 96, 176, 315, 1,258, 0, 401 | 0, 0, 5, 43, 0, 3 | 86 |
| **also one answer per retry, and the root's delegation** | 0, 0, 0, 662, 0, 0 | 0, 0, 2, 37, 0, 0 | 91 |

These runs refused first attempts after 250 ms too. With the final limits, seeds 1 to 12 have 664 late calls in seed 4 and 1 in seed 12. In seed 4 both feeds have the same three holders. The calls need 240 KB/s and the updates about 115 KB/s of their 375 KB/s, before headers, and all three uplinks were full for the whole run, with one link backlogged.
Three fragments in four for the updates, or all of them, still left 24% stale. So that load is at the holders' capacity, and it ends with the calls.

On real peers, limit-4 now has 0 of 40 calls late, and 35 of 35 versions saved. state-6 has 0 of 250, the slowest with 7.7 s, of which 6.6 s are the holder's CPU.

**Failed attempts for state-6.** With the cache alone the holder's CPU time fell from 17 to 7 s, but 138 calls were late: refused calls wait for a retry token, of which there are 10 a second. Admitting the whole burst left 172 late.
Deflating 250 answers in a row delayed all acknowledgements by seconds, which probably made the link look congested. Deflating each one only when its turn comes ended that.

**Other queues (open-17).** The queues of single packets expire after 4 s, idle messages after 0.5 s, a root's unanswered attempts after 3 s, and assemblies after 15 s. None outlives its senders now. The overload of a processor that open-17 describes was not reproduced, and stays open.

**Cost.** An answer gets half of an uplink that updates fill, where it had all of it. A refused call waits a second for its retry.

**Tests.** `replication.TestBurstOfGetsDoesNotStopSavingOrOutlastItself`, `replication.TestHolderCompressesAVersionOnce`, `transport.TestBacklogOfRepliesLeavesHalfOfTheUplinkAndExpires`.
