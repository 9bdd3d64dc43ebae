# connectors-8: a 429 from one chain's node stopped another chain

**Found by** the connectors tester (a model).

**How it showed.** The healthy chain was stale in 80 of 80 samples, with no request to its node.

**Cause.** A `Retry-After` stopped all feeds of a `provider`. That name defaults to the key, which is `ethereum/calls` for every chain.

**Fix.** If the name is only the default, a throttle stops the feeds of the same endpoint. A declared `provider` is one account, and still
stops as a whole.

**Test.** `TestRetryAfterStopsAnotherEndpointOnlyForADeclaredProvider`.

**Cost.** Sources with one key and several URLs on one account each get a 429 of their own.

**Rejected options and wrong guesses.** Another default name for each chain would change the id of every Ethereum feed, and so lose its
stored floor and held versions.
