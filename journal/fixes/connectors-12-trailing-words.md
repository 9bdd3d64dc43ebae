# connectors-12: `balances` refused tokens that return trailing words

**Found by** the connectors tester (a model).

**Symptom.** A token whose `balanceOf` returns 96 bytes gave a permanent error, where viem and Solidity read the balance.

**Cause.** Both parsers required exactly 32 bytes.

**Fix.** They read the first word of 32 or more bytes.

**Test.** A case in `testdata/parsing-cases.json`.
