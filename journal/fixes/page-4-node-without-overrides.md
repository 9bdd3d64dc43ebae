# page-4, recheck-3: batched `call` feeds were never live on a node without state overrides

**Found by** the page tester (a model). The fix of clients-3 caused it.

**Symptom.** A native peer was live 0% of the time, where it had been 100%.

**Cause.** A wrong guess: halving the batch was expected to end in one request per feed. The mesh halves to find one guilty feed, and joins the others again after each success.

**Fix.** A peer that sees an override refused or ignored sends its later isolated batches as a creation, which needs none. The output's first two words tell the two forms apart, so a response in flight is never read in the wrong one. Going back to plain Multicall3 there was the other option; it would have brought the wrong values back.

The first version of that creation called the contracts itself. One unrelated error -32602 then changed results that depend on `msg.sender`, live (recheck-3, from the recheck tester, a model). It now calls them through Multicall3, so a wrong guess about the node changes no value, and the code alone no longer counts as a refusal.

**Tests.** `TestFeedsOfOneEthCallDoNotAffectEachOther`, and two cases in `testdata/parsing-cases.json`.

**Cost.** One failed request per fetcher on such a node, where a batch can then return 24 KiB, or about 80 feeds, and a larger one is halved. An unrelated error that mentions parameters or arguments has the same effect until the page reloads or the peer subscribes again.
