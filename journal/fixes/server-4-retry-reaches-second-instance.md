# server-4, lead-9: the second instance took over 40 s or more after the first one's node had stalled

**Found by** the servers tester (a model).

**How it showed.** With 20 peers and a stalled node at the first instance, 17 requests went to that node and none to the healthy one.

**Cause.** A peer demoted an instance only for itself. Each retry was another member's, and started at the first instance again until the plan had backed off.

**Fix.** The core tells the driver how many requests for the version have failed or come too late, which every member knows from the round. Each such retry starts one instance further.

lead-9 had two further parts, and tests showed both. An instance whose provider failed every item of a request was never demoted, and now is. At `--max-connections` the proxy refused new connections
while the idle ones of earlier members lasted 90 s. A new one now replaces the oldest idle one.

**Tests.** `TestRetryReachesTheSecondInstanceWhicheverMemberSendsIt`, `TestPeerFailsOverBetweenInstances`, `TestNewConnectionReplacesAnIdleOneAtTheLimit`, and the table of failovers in `js/test/proxy.test.ts`.

**Cost.** The retries of a late version go to the second instance also while the first is healthy. A member that has not demoted a stalled instance yet pays one request for it, once in 5 minutes.

**Not chosen.** Moving on within one request needs no count, but doubles each retry of a real pause, and so halves the retries that the limit of 8 leaves.
