# A viem multicall returned the results of different blocks

**Found by** a model that reviewed the viem actions.

**Symptom.** A multicall with a listed read and the wallet's balance returned the first from the feed's block and the second from the provider's. A share computed from both was of no block.

**Cause.** The items were divided between the feed and a second request. So was a shared item that failed with no data or continued off chain.

**Fix.** A feed answers all items of a multicall or none. Answers of two feeds count as one block only if their timestamps are equal too.

**Test.** "comes from one request of the provider" in `js/test/viem.test.ts`.

**Cost.** None in requests: the wallet's items already needed one, which now has all items.

**Rejected option.** Requesting the other items at the feed's block number costs the same request, returns an older balance, and can meet another fork.
