# browser-4: the cap of a second Ethereum chain was ignored, or applied to the other

**Found by** the browser tester (a model).

**How it showed.** A chain with a cap of 5 got 21 requests in 20 s, or the uncapped one stayed `request_capped`.

**Cause.** The page, the core and the native peer kept one cap per source key, with the first source's value, and all chains have the same
default keys.

**Fix.** A cap belongs to the key, the chain and the declared value.

**Test.** "two chains with the default keys have their own caps" in `js/test/request-limits.test.ts`,
`TestSourcesWithOneKeyHaveTheCapOfTheirCapKey` and `TestCapKeyHasTheChainAndTheCap`.

**Cost.** None.

**Rejected options and wrong guesses.** A cap per URL would lift the documented cap of an application that declares one key with a URL for
each symbol.
