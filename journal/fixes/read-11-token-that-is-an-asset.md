# read-11: a header such as `X-Quote-Token` counted as a credential

**Found by** the tester of the clients' fixes (a model).

**How it showed.** Two tabs with `X-Quote-Token: USDC` and `X-Quote-Token: WETH` showed both quotes in turn as `live`.

**Cause.** Every name that ends with `token` or `key` was a credential's, and so no part of the feed id. In a trading API a token is often an asset.

**Fix.** After a word such as quote, base, buy or market, a token or a key is part of the id.

**Test.** "a header whose token is an asset" and the two pairs after it in `testdata/parsing-cases.json`.

**Cost.** A credential with such a name belongs in `secrets`.

**What remains** (`selecting-fetch`). No name decides it: `X-Token` may be either. Only `secrets` says that a value is a credential, and
requiring it would give every program with an API key in `headers` a feed per key.
