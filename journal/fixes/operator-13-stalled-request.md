# operator-13: clients that stalled in a request body took the tracker down

**Found by** the operator tester (a model).

**Symptom.** 128 connections that sent headers and no body used all descriptors, and `/healthz` timed out.

**Cause.** The HTTP server had a timeout for headers only, and waits to discard a body.

**Fix.** Reading a request and writing its response have timeouts too. An upgrade to a WebSocket clears them.

**Test.** `TestServerClosesAStalledRequestAndKeepsWebSockets`.
