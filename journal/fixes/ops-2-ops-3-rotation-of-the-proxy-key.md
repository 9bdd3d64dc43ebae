# ops-2, ops-3: a rotation of the proxy's key lost resting versions, and stopped slow feeds

**Found by** the operator's tester (a model), with the documented steps.

**How they showed.** ops-2: after the old key's removal, `GetByHash` did not find a resting feed's current version, although the new key signed it every 2 s and its holders ran.
ops-3: a new subscriber of a feed with a period of an hour stayed `loading` until the next version, and nobody sent a request.

**Causes.** A version's identity has no signer, so a holder kept its first signature, and replaced it at most in memory. A peer dropped a record of removed signers only if its time was in the future, and left the others to "the next response".

**Fix.** A holder that gets a later confirmation under another key stores that one. A peer drops a current record that no longer verifies if no request is due within 15 s, and starts that feed again with its ledger. Doing that for fast feeds too made an oracle slower to recover from a rotation that most tabs lack.
A group requests a slow feed whose root has no valid record, while that version has had under three requests.

**Tests.** `TestHoldersKeepTheCurrentVersionUnderTheProxysNextKey` and `TestSlowFeedIsRequestedAgainWhenItsSignerIsRemoved`, each with and without batches and a restart.

**Cost.** One write per held feed and rotation, and one request for each slow feed when a key is removed.

**What remains.** A version that nobody requests between the change of the key and the removal has only the old signature until somebody watches it: see [operations-4](operations-4-get-after-removing-signers.md). A holder beyond the feed's three closest routers gets no confirmations.
