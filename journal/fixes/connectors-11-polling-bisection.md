# connectors-11 and the polling half of field-10: a short HTTP 404 multiplied a tab's requests

**Found by** the connectors tester and the field tester (models).

**How it showed.** A 404 of one second raised 5 requests in 20 s to 100, for 10 minutes. During an outage of 10 s a tab sent up to 134.

**Cause.** A refused batch was halved without limit, although an outage refuses both halves, and the division ended early only if a single
feed failed.

**Fix.** `Bisection` halves a refused half again only after some request has succeeded. Until then one feed probes, with backoff, and its
success restores the full batch. A division for which no feed was the cause ends at the next poll; if the full request is refused again,
after 8, 64 and 512 periods, up to 10 minutes.

**Test.** The last four tests of `js/test/batching.test.ts`.

**Cost.** With refused values in both halves, each level may cost one probe. If almost all values are refused, the valid ones can wait for
several backoffs. A provider with an undeclared size limit is bisected three more times in the first minutes.

**Rejected options and wrong guesses.** The first version left a successful probe in its larger division, so that feed polled alone from
then on.
