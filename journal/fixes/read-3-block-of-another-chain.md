# read-3: a watcher reported the block of another chain's call status

**Found by** the tester of the clients' fixes (a model). It was a regression of the fix of app-13.

**How it showed.** After a call status with another `chainId` than its wallet's, `useBlockNumber` showed 300,000,000 and stood still for a minute.

**Cause.** Such a receipt counted, because some wallets give a wrong `chainId`. That only cost requests until watchers began to report seen blocks.

**Fix.** A receipt whose chain is in doubt sends reads to the provider, and is no seen block.

**Test.** `js/test/viem.test.ts`: "a watcher does not get the block of a call status".

**Cost.** With a wallet that gives a wrong `chainId`, a watcher can report a block before that receipt's.
