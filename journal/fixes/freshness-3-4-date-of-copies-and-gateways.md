# Date misjudged an older cached copy, and a fast gateway

Ids: freshness-3, freshness-4. Found by the freshness tester (a model), in the fix of field-3.

**3.** `Date` is ignored once new versions appear under it. A copy that was refused differs from the known content each time, so its repeats counted as new versions, and it became live. Content now counts only if it differs from the previous response's.

**4.** The highest `Date` was the bound, so one gateway that was 3 s fast made the others' responses old, and the feed was live for 14%. A bound that the device agrees with now ignores a `Date` that is ahead, unless responses are cached.
One that the device refutes falls at the first `Date` that agrees with it.

Tests: `TestOldDateIsAge`, and two shared cases. Cost: a gateway that is slow still looks like a cache, and its answers give no lease. As with `Age`, they prove no lag of the others.
