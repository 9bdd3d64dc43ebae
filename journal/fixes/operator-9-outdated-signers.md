# operator-9: peers without the new signers stopped a batched oracle for all

**Found by** the operator tester (a model).

**How it showed.** After a rotation, with two of six peers not updated, the updated ones were live for 4 to 14% of the time.

**Cause.** A proof that the fetcher could not verify was an error of each item. The request counted as a success, so the items backed off for everybody, the member was not deferred,
and it won every round, because the digest that ranks the members no longer changed.

**Fix.** If the fetcher accepts the signers of no item, the whole request has failed. That is the member's own failure, as without batches: the next member goes at once, and one that keeps failing leaves the shortlist.

**Option.** [operations-13](operations-13-stricter-validate.md) has the same cause. Doing this in the core for any response with only invalid items would cover a stricter `Validate` too, but one bad feed that is requested alone would then back its whole group off.

**Test.** `TestUnknownSignersFailTheRequestAndNotItsItems`.

**Cost.** None.
