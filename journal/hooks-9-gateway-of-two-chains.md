# hooks-9: a gateway with one node of another chain showed that chain's blocks

**Found by** the hooks tester (a model). A variant of clients-12.

**Symptom.** With a third or half of the requests reaching a node of another chain, its blocks were live in every trial.

**Cause.** After a refused block, one passed check admitted any block, although another node may have answered the check.

**Fix.** After a block that is too far, or a check that names another chain, three checks in a row must pass, each followed by a block that fits the previous one.
A series that fails doubles that count, up to 12.

**Test.** `chainSequences` in `testdata/parsing-cases.json`, in Go and TypeScript.

**Cost.** A chain that is reset, or a URL that is corrected, has two more failed fetches per peer, with their backoff. A gateway of two chains is mostly stale.

**Still open.** If every check of a series reaches the right node and every block the wrong one, the responses are those of a healthy node. By arithmetic that has a probability of about 1/30
when half of the requests begin to reach the other chain (1 of the script's 5 trials showed it, against all before), and of 1/4 for a peer that starts while the gateway is mixed, because its first block needs one check. Only a check whose one response has both the chain id and the block number
closes this, such as the `eth_call` of `calls([])`. That has not been tried; it needs a method that a proxy for `block` may not offer.
