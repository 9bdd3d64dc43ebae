# earlier-1: visitors after an unreachable first one wait over 30 s

**Found by** the tester that repeated earlier cases (a model). **Open.**

**Cause.** Three waits add up. The later visitors found a mesh only after 12 to 18 s, because the first one answers their offers and founding is a random draw. It yields its share 6 s after it has seen them.
Until then it aborts each of their attempts, so the 16 s of a claim start last. Simulated, the second visitor waits 30 to 52 s on all of 20 seeds.

**Attempt.** A lone tab that must yield only delayed the end of the attempt, and did not abort it. 8 of 20 seeds still took over 30 s, and one 56 s. That did not justify another rule in the claim, so it was removed.

**To try next.** The same, with founding after the first answer that gives no link. A yielded tab becomes a leaf and advertises nothing, so it would also have to say that it has yielded.

**Test.** `TestVisitorsAfterAnUnreachableFirstOneAreLiveWithin30Seconds` is expected to fail.
