# tooling-2: a removed signer set's record kept a feed stopped

**Found by** the tooling tester (a model), on real processes.

**Symptom.** The old key had signed a time one day ahead. After every peer had removed that key, all still showed its price, marked stale, and saved nothing until they restarted.

**Cause.** Records were verified only on arrival, and a signed time in the future outranks every valid response.

**Fix.** Within a second of a change of its signer sets, a peer verifies again each oracle record that is over a minute ahead. If one fails, it drops that record and the oracles' rounds and clocks, as after a sleep, and treats the displayed one as a restored value.
A batch's table has no proofs, so in a rolling update the members that still had the old set brought the time back. A fetcher therefore ignores a table's time in the future unless it has that record itself.

**Test.** `TestRemovedSignersTimeInTheFutureDoesNotStopTheFeed`, with peers that are updated one by one.

**Cost.** Such a peer is stale for a few seconds, and its oracle feeds' ledgers start again. A forged time under a minute ahead stays until it has passed. A holder keeps the record in storage, and `Get` refuses it.
