# app-14, lead-5: an unrelated shared read changed another's result

**Found by** the application tester (a model). lead-5 was a suspicion of the testers, and is reproduced by the tests below.

**How it showed.** After a read that used 24 of the node's 30 million gas, a function that catches the failure of a nested call returned 0
in place of 42, `live` (app-14). A function that writes although its ABI says `view` changed the reads after it (lead-5).

**Cause.** A tab's reads are one `calls` feed, whose calls shared one frame. A lack of gas was noticed only as a failure with no data.

**Fix.** A feed with several reads has `isolatesCalls`. Each call then runs in the reverting frame that already separates the feeds of a
batch, which has no output if it has used three quarters of its gas. That becomes a failure with no data, so the provider answers the read.
A peer remembers by URL, and no longer by feed, that a node lacks state overrides, because each new set of reads is a new feed.

**Test.** `TestIsolatedCallsOfOneFeedDoNotAffectEachOther` on anvil, "a read that writes what another reads" and "uses the gas" in
`js/test/viem.test.ts`, and a case of `testdata/parsing-cases.json` for equal requests in Go and TypeScript.

**Cost.** About 260 more bytes of request and 220 of response for each read. Such feeds have new ids, so they are not shared with tabs of
0.4.0, and a signing proxy of 0.4.0 refuses them. A node without state overrides shares about 80 reads, and a deployless feed has 96.

**Not chosen.**

- A last call that proves that gas is left needs an absolute threshold, which depends on the chain, and does nothing about writes.
- One frame around all calls fails the whole feed for one call, and lets a write reach the later calls.
- Comparing each read with the provider once costs a request per page, and misses what changes later.
