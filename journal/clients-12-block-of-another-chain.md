# clients-12: the query `block` shows another chain's blocks (open)

**Found by** the clients tester (a model).

**Symptom.** With `chainId: 1` and the URL of a node of chain 31337, `block` was live. The other three queries give an error.

**Cause.** `eth_getBlockByNumber` returns nothing that names the chain.

**Options, none tried yet.** A JSON-RPC batch with `eth_chainId` is billed as two calls by many providers, which would break the cost limit. Asking once per peer costs about as much, because the fetcher changes with each block. Asking once per feed and endpoint, with the answer kept in the round, should work and needs a second kind of request in the core.

**Test.** `TestBlockOfAnotherChainIsRefused`, expected to fail.
