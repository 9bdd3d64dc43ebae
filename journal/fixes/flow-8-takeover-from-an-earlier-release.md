# flow-8: a stalled value was live for 8 s after a takeover from a peer of 0.4.0

**Found by** the streams tester (a model).

**Cause.** That release passes on a stream's history, but no other evidence, so the successor dated the known version by its own first message.

**Fix.** It takes the time at which the history first saw that version.

**Test.** `TestVersionFromAHolderWithoutEvidenceKeepsItsAge`.

**Cost.** None.
