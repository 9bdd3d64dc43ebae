# clients-18, page-10: after a receipt in a block that replaced the tab's, a read returned the earlier state

**Found by** the clients tester (a model).

**Symptom.** The tab had block 5, a reorg put the transaction into another block 5, and reads returned the old value for up to 4 s.

**Cause.** The barrier compared heights, and a `calls` feed has no block hash: the EVM cannot read its own block's.

**Fix.** If the feed already has the receipt's height, or one more, reads go to the provider until it has advanced.

The first version did so for every receipt, and a page that lists other people's transactions stopped sharing (page-10, from the page tester, a model). Plain lookups by a client without an account are now exempt.

**Limit.** A feed that gets the replaced block only after the receipt has arrived still opens the barrier. That needs a reorg between the fetcher's request and the delivery.

**Test.** `clients-18` in `js/test/viem.test.ts`.

**Cost.** Up to one more block of unshared reads after a transaction.
