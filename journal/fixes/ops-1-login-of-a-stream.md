# ops-1: a private stream gave one user's data to another

**Found by** the operator's tester (a model).

**How it showed.** Two private WebSocket sources differed only in a token in `stream.onOpen` or `stream.protocols`. The second subscription of one `Mesh` showed the first user's value as live, and as `Cached` after a restart.

**Cause.** Both keys are left out of the feed id because they hold credentials, and Go's comparison of credentials did not have them either. It was written twice, once for subscriptions and once for the stored owner tag. TypeScript compared them.

**Fix.** `AppendCredentials` covers both keys, and with them an oracle's bearer token, and the comparison uses it. Both languages also redact the tokens of `onOpen` from a provider's messages.

**Tests.** `TestLoginOfAStreamIsACredential`, and `js/test/redact.test.ts`.

**Cost.** The value that 0.4.0 stored for such a source without `owner` counts as that of other credentials once, because its tag does not say whose it is.
