# One lagging response lowered the bound on the provider's clock

**Found by** seed 4083 of `TestRandomSplits`, in a sweep of 200 seeds. Four marks were late, by up to 246 ms.

**Cause.** A tab that joined during a provider's outage had only old records, whose upper bound was right but 44 s above their lower one. The upper bound is the highest lower bound plus the shortest round trip,
so the tab's first own response, which was a version behind, lowered it by 4.2 s. A first sample like that gives no lease, but the old records had already confirmed the clock. A polling tab had the same gap after a response with a high `Age`.

**Wrong guess.** We first suspected that any advance of `as_of` confirms a first sample. The state before the response showed a right bound.

**Fix** (`lease/clock.go`, `js/src/lease/clock.ts`). The first sample that would lower the bound by over 1 s keeps it, unless its times show that the next version was not yet due. A second sample lowers it.

**Test.** The shared case "after a wide sample of the provider's clock". The seed passes too.

**Cost.** If the wide bound was too high, one more response has a short lease or none. Two lagging responses in a row still lower it (K2).
