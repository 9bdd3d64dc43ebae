# connectors-14, clients-13: wagmi's event watchers got no events while the mesh was unreachable or off

**Found by** the connectors tester (a model).

**Symptom.** `getPublicClient(config).watchEvent` reported `StaleReadError` and no event, with a healthy node.

**Cause.** wagmi binds viem's public actions to the client that `attach` has extended, and `watchEvent` then finds the shared `getBlockNumber` on it.

**Fix.** Every later extension of a shared client is bound to the provider's `getBlockNumber` and `watchBlockNumber`. That also covers `waitForTransactionReceipt`. `getTransactionConfirmations` had the same dependency (clients-13, from the clients tester, a model), and now uses the provider too.

**Tests.** `connectors-14` in `js/test/viem.test.ts`.
