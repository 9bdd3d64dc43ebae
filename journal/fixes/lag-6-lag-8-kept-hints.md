# lag-6, lag-8: which long hints count as kept

**Found by** the lag tester (a model), on real processes. Both are in the fix of field-1, in Go and TypeScript.

**lag-6.** After an outage, a wrong hint counted as kept, because the next fetched version came after it. Every later mark was 15 s late. A hint now counts only if the next version number followed,
or a response has shown that its version outlasted the recent hints.

**lag-8.** A true break of 25 s after every 20 versions was stale each time, because each version took a 64th off the longest hint. The decay now follows the hinted time, so a kept hint is relied on for about a quarter of an hour.
Cost: for that long, a wrong hint within a quarter of the kept one is relied on too (K3). A break that recurs less often is stale without `maxIntervalMs`.

**Tests.** Two shared cases.
