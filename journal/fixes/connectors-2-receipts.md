# connectors-2: a read after a receipt returned the value from before the transaction

**Found by** the connectors tester (a model).

**Symptom.** After `writeContractSync`, `sendTransactionSync` or `waitForCallsStatus`, 18 of 18 shared reads had the previous block's value, with the status `live`.

**Cause.** Only two actions of the public client told the barrier about receipts. wagmi builds a new client from the connector's provider for each write, and `attach` never saw it.

**Fix.** `ReceiptObserver` watches responses and not a list of actions: every JSON-RPC method or action whose name ends in `Receipt`, `Receipts`, `Sync` or `CallsStatus`, on extended clients and on each connector's provider or client. A wallet's receipt counts unless the wallet names another chain. The barrier now keeps each block for its own minute; before, a higher block shortly before its expiry hid a later receipt.

**Options not taken.** Replacing `request` on the wallet's provider changes an object that other code owns, and fails if it is frozen. Replacing only the client's `request` misses the actions that `createWalletClient` has already bound.

**Limit.** A viem wallet client that is never passed to `reads.extend` cannot be seen.

**Tests.** `connectors-2` in `js/test/viem.test.ts`, for six sources of receipts.

**Cost.** One `eth_chainId` to the wallet for each receipt.
