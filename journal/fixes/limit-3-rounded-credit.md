# limit-3: the only watched feed of a batched source ran into a deficit

**Found by** the limits tester (a model).

**How it showed.** With a period of at most 1 s, the feed stopped for 10 s about twice a minute from its ninth minute on, at a cost of under one request per update.

**Cause.** A group earns at most one update per spacing, which bounds forged counts. The elapsed time was rounded down for each request, and half of the punctual ones come a few milliseconds early.

**Fix.** It is rounded to the nearest, as long as the window's newest minute then has no more credit than that rate gives, plus one update. The window is the token bucket, so the ledger's format is unchanged.

**Options.** Adding a quarter of the spacing before the division would let forged counts earn a third more without end. A stored remainder needs a new format for messages and storage.

**Tests.** `TestGroupEarnsAnUpdateForEachPunctualRequest`, `TestGroupEarnsOneUpdatePerSpacingWhateverItsRequestsClaim`, and `TestNoFeedIsLateInAnHourWithoutFaults`, in which that feed was 97.1% on time and is now 100%.

**Cost.** Forged counts can earn one further update a minute.
