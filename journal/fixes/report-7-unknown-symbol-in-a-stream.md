# report-7: one unknown symbol stopped the other feeds of a stream

**Found by** the tester of public reports (a model).

**How it showed.** After one of four symbols was delisted, no healthy feed was live in `direct` mode, and half were not in the mesh, for each of four forms of refusal.

**Cause.** Every new connection named the same feeds, and the feeds of a list that was ignored counted as subscribed.

**Fix.** After two refusals one feed probes the provider. A request that ends a working connection makes its unanswered feeds suspects, which are added one at a time, or in halves where that takes a new connection.
They travel in the fields that a polled bisection uses, so no format changed. Feeds without an answer after an error that names another are requested again.

**Failed attempts.** Early probes after every failure split a group whose connections delivered and then closed, so they need a connection that delivered nothing.
Counting refused trials toward the versions stopped healthy feeds for 10 minutes, and so did retrying the refused feed on their connection. It now moves to another group, once it has been refused alone twice: one connection can end by chance.

**Test.** `TestOneDelistedSymbolOfTwentyFailsAlone`, and the fault `delist` of the model tests.

**Cost.** With 20 feeds in the URL, the search took about 14 connections, and the last healthy feed waited a minute for the cost limit (simulated).
In 1 of 1,500 sequences a stall during the search used up a version's 8 requests, and that feed did not return within the run.
