# app-4, app-16, open-8: a shared read returned an orphan's state after the application had seen its replacement

**Found by** the application tester (a model). open-8 was in the journal.

**How it showed.** A read was `live` with the orphaned supply after the application's own receipt three blocks down (app-4), after a
replacement with an earlier timestamp (app-16), and when the feed got the orphan only after the receipt (open-8).

**Cause.** The barrier looked for a reorg only within two blocks of the feed's, only at the moment when a block was seen, and only as a
timestamp above the feed's.

**Fix.** `ForkCheck` judges each answer against every block seen in the last minute. One at the answer's height must have its timestamp.
For a lower one, or one without a timestamp, that the feed has not had itself, the provider is asked once for its block at the answer's
height. That covers any depth. If the provider lacks that height, its latest block tells a shorter fork from a lag. After the
application's own receipt the feed must advance at any depth, and its next block is compared too.

**Test.** `js/test/viem.test.ts`: "after the application has seen", and "an orphan that the feed gets after the receipt".
`js/test/viem-differential.test.ts` runs random programs through reloads and reorgs.

**Cost.** One `eth_getBlockByNumber` for a read that follows a receipt, or a log from a node that omits `blockTimestamp`. It used to be
needed only at the feed's own height.

**What remains of open-8.** A replacement with the orphan's timestamp is noticed only by a second hash, a removed log or the application's
own receipt (`sibling-timestamp`). A call cannot read its block's hash, and the parent's hash is equal for siblings. Sending every read
after a seen block to the provider would end all sharing for pages that watch blocks. A client that is not extended cannot be observed.

That rule was tried for the feed's own height only: a first hash there sends reads to the provider until the feed advances. It is also what every page sees when the feed is the faster source, so
five tests then found a provider's answer where they expect a shared one. A page that refetches on logs would pay for each refetch, as it does without the mesh.
No cheaper rule exists. Siblings can agree in every header field that a call can read, so the two cases look the same to the page until a request names the hash. From each tab that ends the sharing, and from the fetcher it makes 2 requests per update, against the limit of 1.5.
