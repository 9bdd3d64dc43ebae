# clients-12: the query `block` showed another chain's blocks

**Found by** the clients tester (a model).

**Symptom.** With `chainId: 1` and the URL of a node of chain 31337, `block` was live. The other three queries gave an error.

**Cause.** `eth_getBlockByNumber` returns nothing that names the chain.

**Fix.** Each peer sends `eth_chainId` before its first request for a block, because the peers of an `endpointGroup` have different URLs. It asks again
after a block whose number is further from the last than their timestamps allow, and that block is a failure. The check passes the caps, the counters and
the ledger (see field-11). Feed ids and content are unchanged.

**Tests.** `chainChecks` in `testdata/parsing-cases.json`, `TestCheckOfTheChainIsCountedAndCapped`, `TestExtraRequestNeedsATokenOfThePeersCap`,
`js/test/chain-check.test.ts`, and `clients-12` in `js/test/wasm-conformance.test.ts`. The earlier expected-to-fail test allowed only a JSON-RPC batch, and was replaced.

**Cost.** One request and one round trip per peer that ever fetches the feed. Five members stay for about 4 minutes each, so by arithmetic a large mesh pays 0.25 more per 12 s block.

**Limits.** See hooks-6, and hooks-9, whose `eth_call` now precedes `eth_chainId`. A URL that changes, while a peer runs, to a chain of nearly the same height is noticed only by peers that start later.

**Rejected options and wrong guesses.** Asking once per peer was first thought to double the cost, on the wrong guess that every block has a new fetcher.
A JSON-RPC batch needs no second round trip, but providers bill both calls while the ledger sees one, and a proxy such as that of our own browser tests drops the connection on a batch.
An answer kept in the round says nothing about another peer's URL.
