# A header computed in the render halved a feed's live time in `mesh` mode

**Found by** the tabs tester (a model), in a browser. It is hooks-3 for the mesh.

**Symptom.** A feed with a period of 12 s was live for 36% of the time, and for 82% with a constant header.

**Cause.** Each change of headers, at most every 10 s, unsubscribed the feed from the core and subscribed it again, which discarded its election and its evidence of the phase.

**Fix.** If only the headers or secrets change and the feed has no failure, the page repeats `subscribe` with the same handle, and the Worker uses them from its next request on.

**Tests.** "gets new headers" in `js/test/credentials.test.ts`, and "a second subscribe" in `js/test/wasm-conformance.test.ts`.

**Limits.** A long poll still restarts, so that no request stays open with the previous credentials. So does an oracle's feed, whose first subscription may be waiting for the verifier.
