# tooling-5, tooling-6: `doctor` paid after a throttle, and for redirects beyond its caps

**Found by** the tooling tester (a model), in the fixes of operations-10 and operator-10.

**Symptom.** Nine requests followed a 429 on the request for two feeds, with no finding. Three redirects made four requests under a cap of one.

**Cause.** The request for two feeds had no branch for a failure that may pass, and the redirect handler discarded the caps' answer.

**Fix.** Any failed request ends the observation, with a finding. Redirects pass the caps like every other extra request.

**Tests.** `TestThrottledBatchEndsTheObservation`, `TestRedirectsStayWithinTheCap`.
