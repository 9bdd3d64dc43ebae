# An unsigned feed moved a signed feed's clock

Id: guards-6. Found by the guards tester (a model).

The key of a clock was 31 bits of FNV over parts without lengths, so any descriptor could take another's. An `as_of` 50 s ahead then made the signed feeds stale for days.

The key is now 63 bits of SHA-256 over parts with lengths and the kind of trust. Reports expire after 5 minutes, and a bound that is ahead is left as after any step (`ledger-3-field-7-clock-steps.md`).

Test: `TestUnsignedDescriptorCannotNameTheClockOfASignedFeed`. Cost: 4 bytes per clock in gossip.
