# app-11: through the proxy, `fetchDirect` of an oracle returned a cached price of any age

**Found by** the application tester (a model).

**How it showed.** Behind a CDN that sent `Age: 20`, `fetchDirect` rejected without the proxy, and returned the old price with it.

**Cause.** The proxy passed on an oracle's body without the headers that gave its age.

**Fix.** A response that may be from a cache has `proxyCache` beside the body, and both clients apply the rule that they apply to headers.
The age is in the body because the proxy sends its own headers after 500 ms, before it may know the provider's.

**Tests.** `TestOracleResponseKeepsItsAgeInACache`, and "fetchDirect judges the provider's response behind the proxy" in `js/test/proxy.test.ts`.

**Cost.** Such a response is a third larger, and a client of 0.4.0 fails on it.

**Not chosen.** Checking the oracle's signed time in every case would reject the last price of a closed market, which `fetchDirect` returns without the proxy.
