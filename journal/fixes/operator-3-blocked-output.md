# operator-3: `peer` ignored SIGTERM and kept paying while its output was blocked

**Found by** the operator tester (a model).

**Symptom.** With a full pipe the peer sent 600 more requests after SIGTERM. With a closed pipe it died of SIGPIPE without leaving the mesh.

**Cause.** The goroutine that closes the mesh first wrote a stats line.

**Fix.** That goroutine no longer writes. It closes the mesh, waits up to 2 s for the output, and otherwise exits with 1. SIGPIPE is ignored, so a closed output is an error that stops the peer in the same way.

**Tests.** `cmd/fetchmesh/peer_output_test.go`.
