# report-12: `block` stopped behind a round-robin balancer with one node a block behind

**Found by** the tester of public bug reports (a model).

**How it showed.** With requests in turn, each block came from the first node and its check reached the second, which answered "header not found". The feed was live 3 to 12% of the time.

**Cause.** The failed check failed the fetch. The next fetch was again two requests, so it met the nodes in the same order, with a newer block. The check of a native balance had the same weakness.

**Fix.** A check that a node answers with a JSON-RPC error, other than a refusal or a throttle, is sent once more within the same fetch: in native peers, the browser's mesh, `direct` mode and the proxy.
It then reaches the next node, whatever the lag, and the third request also changes the order for the following fetches.

**Test.** The two cases "... the next node of a load balancer lacks" of `testdata/check-cases.json`, in Go and TypeScript. The case of a URL that also leads to another chain now scripts the second check, with the same result.

**Cost.** One more counted request for each such check.

**Not chosen.** Checking the parent block helps only with a lag of one block, and fails on a node without that block's state.
