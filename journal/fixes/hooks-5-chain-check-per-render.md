# hooks-5: `blocks()` declared in a render sent `eth_chainId` before every poll

**Found by** the hooks tester (a model). A regression from the fix of clients-12.

**Symptom.** 29 checks for 30 blocks. Each `fetchDirect` of a new declaration also paid twice.

**Cause.** The check belonged to the options object, and the poller takes the definition of the latest render.

**Fix.** The page keeps one check per feed id, URL and credentials.

**Test.** `hooks-5` in `js/test/chain-check.test.ts`.

**Cost.** Other headers or secrets may lead to another node, so a header that is computed in the render still costs a check every 10 s.
