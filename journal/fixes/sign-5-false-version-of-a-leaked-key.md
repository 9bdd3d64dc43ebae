# sign-5: running peers keep a leaked key's false version of a resting feed

**Open.** Found by the proxy tester (a model).

**How it shows.** A leaked key signs a false version with the current time. After that key's removal the provider still has an earlier version, and peers that have shown the false one keep it, marked stale, until the next publication. A new peer is live with the true one.

**Cause.** The displayed record is the floor, and a lower version with an earlier publish time is what a lagging replica returns. Only a record in the future loses that rank with its signers.

**Failed attempt.** Dropping every record that has not verified for 15 s, and making the displayed one an unsigned floor, left the false version displayed, with and without batches: such a floor does not yield to an earlier publish time either.
Discarding the floor would work, but an ordinary rotation would then let a lagging replica lower a slow feed's version. A peer cannot tell the two removals apart unless the operator says which it is.

**Test.** `TestRestingFeedReturnsToItsTrueVersionWhenALeakedKeyIsRemoved` is expected to fail.
