# operator-16: after a mistyped `signers` field, a reloaded tab trusted retired keys

**Found by** the operator tester (a model).

**How it showed.** With one key a digit short in the remote file, a reloaded tab refused the provider's current key and showed content
signed with the retired one.

**Cause.** The previous signers were kept only in memory, and the invalid file replaced the stored one. The previous cap was lost likewise.

**Fix.** The tab stores the resolved configuration and not the file, and takes previous values from the last one that any tab stored. An open tab stores its configuration again if the application clears localStorage.

**Test.** "after a reload, invalid signers and an invalid cap are replaced by those of the last valid file" in `js/test/rollout.test.ts`.

**Cost.** None. A browser that has never read a valid file has only the bundle's signers.
