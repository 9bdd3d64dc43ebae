# core-1: a step of the wall clock erased the ledger

**Found by** the core tester (a model).

**How it showed.** The peers that knew a resting feed's ledger shared a step of 2 s, as on one host. Each step paid the version's 8 requests again: 28 after four steps.

**Cause.** A step looks like a sleep, after which a peer forgets every time, and with them its elections. The stored ledger was merged only if an earlier run had written it.

**Fix.** The peer first keeps each ledger as that of an earlier run, aged by the wall clock's advance, which is what a restart does. That needs no storage.

**Test.** `TestLedgerOutlastsAStepOfAllWallClocks`: 26 to 30 requests before. After a sleep of an hour the feed is still prompt.

**What remains.** A step of over 10 minutes expires the ledger, as it does across a restart.
