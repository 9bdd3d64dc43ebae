# bill-3: one crash during a tracker outage stopped all feeds

**Found by** the cost tester (a model) on real processes. A regression of the [fix of K16](K16-K26-shares-without-tracker.md). **Fixed, which reopens a part of K16.**

One of six peers was killed 20 s after the tracker had fallen silent, or before a return of the tracker that lasted 10 s. No peer made a request for the rest of the outage (P112).

## Cause

Any component that lacked the whole share stopped, unless it had known of the outage while it was whole. An idle connection that falls silent is noticed only by the announce that the loss causes,
so the loss seemed to come first. Each change of the sequence number also cleared the exemption, although a claim needs 16 s.

## Fix (`share/outage.go`)

- A component with a level of 0.58 or more keeps its share. So does a router that has lost its only neighbor.
- If that holds 9 s into an outage, later losses do not stop it, because those routers had no tracker either.
- The exemption lasts until the tracker is back and the share is whole, or the tracker has been back for 48 s.

In 32 simulated splits of 12 and 30 tabs into halves, the highest estimate of a side was 0.47 to 0.60, and over 0.58 twice. Three of five tabs estimate 0.60, and eight of twelve 0.64 or more.

## Why K16 cannot be kept whole

A majority without the tracker has the same inputs after a crash as after a split whose minority keeps the tracker. That minority has the same inputs as the survivors of a mass departure.
One of the two must stay under the whole share in both of its cases: either one crash stops all feeds in an outage, or a mass departure lowers the share for good, with the tracker up. So the majority pays, and the minority claims.

**Cost.** The shares then add up to 1 plus the majority's, until it reaches the tracker or the split ends. Half of a mesh can be taken for a majority. The majority stays joined, as it did before the fix of K16, so
[K10](K10-get-without-a-tracker.md) again covers a split that begins with the outage.

**What remains of the stop.** Feeds stop if two or more routers, about 40% or more of all, are lost from about 20 s before an outage until 9 s after it is noticed.

**Tests.** `TestOneCrashAtAnyTimeOfATrackerOutageLeavesFeedsLive` and `TestSuccessiveCrashesLeaveFeedsLiveWhileTheTrackerIsSilentOrReturnsBriefly` fail without the fix.
`TestSideSuspendsItsShareInASplitAfterAnEarlierTrackerOutage` checks that the exemption ends. Expected to fail: `TestMajorityWithoutTheTrackerAndMinorityWithItShareOneBudget`.

The tester of the last fixes (a model) reported the same as final-2, and confirmed the fix.
