# limit-2: empty slots delay the punctual blocks after them

**Open.** Probably also open-58. Found by the limits tester (a model). All figures are simulated.

**How it shows.** With 12 s blocks and 10% of the slots empty, 90 to 91% of the updates are on time, and the slowest take 42 s. The worst 10 minutes cost 1.46 to 1.55 requests per update, so the average is missed too.
With 4% empty it is 99.8 to 100%, at 1.33 to 1.36.

**Cause.** An empty slot costs three or four unchanged requests. They raise the excess, whose gap also applies to the first request for the next block.

**Failed attempts,** on three seeds with 10% empty:

| change | on time, % | requests per update |
| --- | --- | --- |
| none | 90.3 to 91.1 | 1.46 to 1.55 |
| With an excess over 2, no request in the middle of an empty slot | 92.1 to 97.9 | 1.47 to 1.56 |
| That, and a tolerance of 8 for a version's first request | 91.2 to 95.4 | 1.47 to 1.58 |

Together they broke the average of `TestIrregularProvidersKeepTheAverageInEveryWindow`, and neither is kept. The feed has no room until an empty slot is cheaper: the first request and its retry are 1 s apart, within the jitter of 4 s, and the gap then puts further ones between the slots.

**Test.** `TestBlocksAfterEmptySlotsAreOnTime` is expected to fail.
