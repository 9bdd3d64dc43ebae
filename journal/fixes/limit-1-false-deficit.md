# limit-1: a false deficit stopped a feed again and again

Very probably also open-50, the stall of the most watched feed at 150,000 tabs.

**Found by** the limits tester (a model).

**How it showed.** A timed feed far under its budget got no request for 1.5 periods after each early one, with the ledger's reason `balance`. It followed a router's return as a holder at once, and an unwatched gap 8 to 11 minutes later.

**Cause.** A result that counted N versions at once offered 1.43 N saved requests, and the feed was debited for them. The pool had a cap of its own, and received one version's saving.
The returning holder then merged the N requests that the others had made, kept its own credit, and passed its deficit to new members. After a gap the credit was dated back, and left the window before the debit.

**Fix.** Two rules, measured one by one:

| simulated | 0.4.0 | one result offers at most one version's saving | and a peer that has missed results adopts the fetcher's ledger |
| --- | --- | --- | --- |
| stalls in 8 runs of 40 tabs for 20 minutes | 69 | 0 | 0 |
| prices on time in them, % | 99.55 to 99.88 | 99.80 to 100 | 99.89 to 99.99 |
| requests per update | 1.357 to 1.376 | 1.361 to 1.374 | 1.359 to 1.375 |
| requests that the returning holder can afford, where the others have 40 | -9 to -11 | 63 to 64 | 40 to 41 |

The cap is now in `schedule` alone, so the debit and the pool have one amount, and `CheckInvariants` compares their totals. With only the cap, the holder kept savings that the pool had already spent.
A peer has missed results if one comes 5 s after its own due time, from a ledger whose previous version is not its own. `LimitGain` bounds the adopted credit, as it does for a holder's reply.

**Tests.** `TestHolderThatHasMissedResultsEndsWithTheFetchersBalance` fails without either rule. `TestResultAfterAGapOffersOneVersionsSaving` is the gap.

**Cost.** A feed that a tab fetches for itself, and that skips versions, offers less to that tab's blind feeds.
