# earlier-1: visitors after an unreachable first one waited over 30 s

**Found by** the tester that repeated earlier cases (a model). **Fixed for up to five tabs on the tracker.**

**Cause.** Three waits added up. The later visitors founded a mesh only after 12 to 18 s, because the first one answers their offers and founding is a random draw. It yields its share 6 s after it has seen them.
Until then it aborted each of their attempts, so the 16 s of a claim started last. Simulated, the second visitor waited 30 to 52 s on all of 20 seeds.

**Fix.** A tab that has only had answers from routers without neighbors founds a mesh after its second attempt. A lone tab that must yield no longer aborts the claim, which ends 6 s after that tab last showed a share, at the earliest.
The second visitor now waits 23 s on all 20 seeds, and the shares never add up to over 1.

**Limit.** Both rules need every announce to reach all members of the tracker. Among more than five, a router could miss the lone tab and claim beside it, so a sighting still aborts the attempt.

**Failed attempt.** The second rule alone: 8 of 20 seeds still took over 30 s, and one 56 s.

**Test.** `TestVisitorsAfterAnUnreachableFirstOneAreLiveWithin30Seconds`.

`TestVisitorsAfterAnUnreachableFirstOneHaveAValueWithinTwentySeconds` is expected to fail.
