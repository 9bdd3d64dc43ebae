# field-10, connectors-19: a short HTTP 404 multiplied the mesh's requests and kept its feeds stale

**Found by** the field tester and the connectors tester (models). This is the mesh's half; connectors-11 is that of polling.

**Symptom.** An outage of 10 s with HTTP 404 cost 59 requests in place of 5, and the feeds stayed stale for over a minute after it.

**Cause.** A refused batch was halved without delay down to single feeds, and each then had to succeed alone.

**Fix.** If every feed is a suspect and two have been refused alone since the last success, the table spaces its requests by 4 s or more. The first success joins the suspects in one request. A feed is joined only once per success of its own, so several bad feeds cannot repeat the cycle.

**Option not taken.** Reporting the refusal as the group's failure would have hidden the items' reasons, and kept a new healthy feed waiting.

**Tests.** `TestRefusalOfEveryBatchIsAnOutage`. `TestHealthyFeedsStayLiveBesideSeveralRefusedOnes` guards the case that looks alike.

**Cost.** If the first two feeds that a bisection reaches are both bad, it waits 4 s and runs twice. The table has two more flags.
