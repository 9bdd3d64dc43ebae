# view-1: a token whose `balanceOf` writes changed other feeds of its batch

**Found by** the page tester (a model).

**How it showed.** Beside the `balances` of such a token, other feeds of the node showed a supply and a balance of 1,000,000 as `live`. Both were 0.

**Cause.** Only the signing proxy put a token's calls in a reverting frame. Pages and peers took `balanceOf` for a call that cannot write.

**Fix.** Every `balances` feed with a token has its frame in a batch, in Go and TypeScript. The proxy's switch is gone.

**Test.** `TestTokenThatWritesDoesNotAffectOtherFeeds`, and "the balances of two tokens" in `testdata/parsing-cases.json`.

**Cost.** Such batches need a state override or a creation, as those of `call` feeds do.
