# connectors-1: the wallet's reads were shared if the ABI had `"components": []`

**Found by** the connectors tester (a model).

**Symptom.** `balanceOf(wallet)` joined the public feed, and a native peer printed the balance. With `"components": null` the read threw.

**Cause.** The allow list took any parameter with a `components` key for a tuple, and an empty tuple has no private member. Some Rust tools write that key on every parameter.

**Fix.** The check follows `type`, as viem's encoder does, so both see the same arguments.

**Test.** `connectors-1` in `js/test/viem.test.ts`.
