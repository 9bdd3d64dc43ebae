# connectors-16: an unknown symbol whose name contains "key" stopped its whole batch

**Found by** the connectors tester (a model).

**Symptom.** `Unknown symbol MONKEY` was taken for a refused API key, so the batch was never halved.

**Cause.** The words that mark a credential or a rate limit were searched in the whole text, which repeats the value.

**Fix.** The requested values are removed from the text first, where they stand as whole words. Matching only the whole word "key" would have missed `apikey`, and still failed for the symbol `KEY`.

**Tests.** Three cases in `testdata/parsing-cases.json`.
