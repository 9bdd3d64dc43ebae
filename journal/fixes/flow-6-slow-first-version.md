# flow-6: an old first version that came late was taken for lag

**Found by** the streams tester (a model), in the fix of mesh-2.

**How it showed.** A provider answered one subscription after 7 s with a version that was 10 minutes old. The connection was closed as behind, again and again. A replay with gaps of 100 ms did the same, also in 0.4.0.

**Cause.** Any first version after 5 s counted as pushed, and so did a replayed one after a gap of 50 ms.

**Fix.** A late first version from before the subscription counts as pushed only if it is under a minute old. A replay may have gaps of up to 1 s while its publish times advance four times as fast.

**Test.** `TestOldVersionsThatAnswerASubscriptionAreNoLag`, and its TypeScript twin.

**Cost.** Without usable times, the first version from a provider that sends no current one and lags by over a minute is live until the second (U2).
