# core-4: a feed without versions keeps its first content behind a long reuse time

**Open.** Found by the core tester (a model).

**How it shows.** A source maps no version and no time, and its responses have `stale-if-error=86400` or a long `max-age`, with no readable `Age`. The feed is stale, as documented. Its content also never changes for that long, although each period is paid for.

**Cause.** Any response may then be a day old, so `History.mayPrecede` cannot show that new content follows the known one, and gives `VerdictLagging`.

**Why it is open.** Accepting the content orders it by its arrival, which goes backward behind two real caches. A rule that is safe needs further evidence, such as `Date` headers that advance with each response, in Go and in TypeScript. None has been tried.

**Test.** `TestFeedWithoutVersionsFollowsResponsesThatACacheMayReuseForADay` is expected to fail.
