# operations-8: a key rotation stopped the oracle feeds that had no watcher

**Found by** the operations tester (a model).

**How it showed.** After the old signer set was removed everywhere, feeds that had been watched before the rotation never went live again.

**Cause.** The holders' replies carried the last round, whose record no longer verified. `handleRound` dropped the whole reply, so no volunteer learned that it was listed.

**Fix.** Such a reply counts without its round. The volunteer is confirmed, and its first result replaces the record.

**Test.** `TestFeedWhoseLastRoundHasRetiredSignersStartsAgain`.

**Cost.** None. The list and the ledger in a reply were never covered by the record's signature.
