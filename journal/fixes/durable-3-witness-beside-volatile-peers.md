# durable-3: a witness confirmed a withdrawn block through peers without storage

**Found by** the durability tester (a model), on real processes. A regression of [witnesses](K1-holder-that-missed-a-replacement.md) together with [C14](C14-holder-without-storage.md).

**How it showed.** A replica was cut off for 1 s while a reorg was saved, and the two other closest peers crashed. For 1 to 2 s, up to 8 of 21 calls of `Get` returned the orphan, although a holder of the replacement was running.

**Cause.** A witness relies on this: a save without it involves the next router, through which the confirmation passes. Spares skip volatile peers, so the next routers had nothing with which to object.

**Fix.** A root asks no witness while it or a replica is volatile (`mayAskWitness`). Passing the confirmation through the spares would not do: a new root has none yet.

**Test.** `TestWitnessDoesNotConfirmThroughPeersThatWereNoSpares`. One of its six seeds fails without the fix; in the others a holder's answer comes first. The tester's script returned 0 orphans in 18 calls.

We also tried to show the case that the journal of K1 leaves, in which two holders leave and two closer peers join. In 20 seeds the witness had become the root, or had lost its status, before the newcomers had links, so we added no rule for it.

**Cost.** Where one of a feed's three closest routers has no storage, `Get` takes 7 s after a change of the root, as it did before there were witnesses.
