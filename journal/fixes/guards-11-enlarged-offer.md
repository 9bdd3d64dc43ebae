# guards-11: one client made the tracker disconnect the other members

**Found by** the guards tester (a model).

**Symptom.** Members closed their tracker connections with "read limited", about three times a second.

**Cause.** `json.Marshal` writes each `<` of a forwarded offer as six bytes, and the result could exceed the recipient's limit of 64 KiB.

**Fix.** The tracker drops any message that exceeds the limit after encoding, answers too. Turning the escaping off would not have been enough: the tracker adds fields of its own to a message of the full size.

**Test.** `TestOfferThatGrowsBeyondTheLimitDoesNotDisconnectItsRecipient`.
