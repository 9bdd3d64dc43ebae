# guards-1: one message crashes any router

**Found by** the tester of guards against bad input (a model).

**How it showed.** A routed result of 173 bytes, for a group whose descriptor had `MinInterval` 0, ended 6 of 6 peers with `integer divide by zero`.

**Cause.** `Ledger.SettleBatch` divides by a group's `MinInterval`. The core derives every group's descriptor itself, with 100 ms to 1 s,
but `openFeed` checked a received one only as it checks a feed's, where 0 means "unknown".

**Fix.** `batch.IsMeshGroup` derives the descriptor again from the received one, and `openFeed` refuses any that differs. That covers the contract, the
name, the level and the shared contract at once, and needs no second list of ranges.

**Relatives.** Every other integer division and modulus in the core was read with its divisor's source. Each divisor is a constant, has a floor, or is a
period that `Contract.Validate` has checked, in a descriptor and in a table's item alike.

**Tests.** `TestOnlyDerivedGroupDescriptorsAreOpened` panics without the fix. `FuzzMutatedMessages` runs a mesh with every timing mode, batched and not, signed and not,
in which half of all messages are preceded by a copy with fields at the limits of the wire format, and with validly signed records of such values. `FuzzTable` does
the same for a table. Their seeds run in CI in about 4 s. 1,120 further runs of the first and 185,000 of the second found nothing.
`FuzzPacket` could not have found this bug: a changed descriptor no longer hashes to the message's feed id.

In Chromium the same message left three tabs' Workers running.

**Cost.** None.
