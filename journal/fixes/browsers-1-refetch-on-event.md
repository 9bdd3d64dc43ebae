# browsers-1: a refetch for an event or a block returned the state of an earlier block, live

**Found by** the tabs tester (a model), with wagmi and anvil, in both modes and without a fault.

**Symptom.** A page that refetches a read from `onLogs` or `useBlock({ watch })` kept the value from before the event, with the status `live`, until the next event. Plain wagmi did not.

**Cause.** Logs and blocks come from the application's transport, which can have a block seconds before the feed does. Only receipts held shared reads back.

**Fix.** The shared client's actions for logs and blocks give the barrier each result's block before the application sees it (`block-observer.ts`), and shared reads wait for that block. Pending blocks and removed logs do not count.
Sending those reads to the provider, as after a receipt, was rejected: a page that watches blocks would pay for most of its reads.

**Test.** `browsers-1` in `js/test/viem.test.ts`.

**Cost.** Such a read waits until the feed has the block, up to a poll interval in `direct` mode. If the feed's node is behind the application's by more than `timeoutMs`, it fails. A block counts for a minute.

**Limits.** A client that is not extended, a raw `request` and a block that has replaced one of the same height are not observed.
