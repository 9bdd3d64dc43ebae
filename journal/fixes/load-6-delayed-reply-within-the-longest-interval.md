# load-6: a delayed long-poll reply showed live although a longest interval was declared

**Found by** the load tester (a model), on real processes. A relative of [history-9](history-9-browser-9-clients-15-long-poll-age.md), whose fix left it.

**How it showed.** A long poll without times, declared as 2 to 12 s, lost its connection for 7 s. The buffered reply was live up to 11.7 s after the next publication: 36 late readings, and 6 with heartbeats of which none had been seen yet.

**Cause.** A reply within the longest interval was taken to be 1 s old. But a version published after 9 s, and one published after 2 s and delayed by 7 s, are the same bytes at the same time. The same held between heartbeats that are far apart, such as the last line of a poll of 25 s.

**Fix.** Unless a heartbeat came in the last 3 s, a new version without times is as old as its request, or current until the shortest interval after the last check, whichever is later (`lease/held_reply.go`). TypeScript has no lease for long polls.

**Tests.** `TestDelayedReplyWithoutTimesIsNotLiveWithinTheLongestInterval` and `TestPromptRepliesWithoutTimesStayLive`. Both forms of the tester's script have no late reading.

**Cost.** A provider with neither times nor frequent heartbeats is stale for a version that it held for over 5 s, unless its shortest interval explains the wait. The two runs above cannot be told apart, so one of them must be wrong or stale.
