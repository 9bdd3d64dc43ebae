# tabs-2: `block` was an error for good if the URL refused `eth_call` with 401, 402, 404 or 422

**Found by** the tabs tester (a model). A regression from the fix of hooks-9.

**Symptom.** A healthy node served `eth_chainId` and blocks, but the feed stayed in `error` and sent only `eth_call`, in both modes.

**Cause.** Only 400, 403 and 405 counted as a refusal of the call, and only a transient failure led to `eth_chainId` by the slower route. Any other status from 400 to 499 did neither.

**Fix.** Every such status is a refusal, except the transient 408, 418, 425 and 429, in Go and TypeScript. If `eth_chainId` then fails too, the key was the cause, and the next check is an `eth_call` again.

**Test.** The `tabs-2` rows of `chainCalls` in `testdata/parsing-cases.json`, and "a key that is invalid for a while".

**Cost.** A key that gets 401 or 402 before its first passed check costs two requests per retry, not one.
