# T3: the checkers accepted any lower version if the epoch rose

**Found by** reading the checkers.

**Cause.** They compared (epoch, version), so a peer that invented an epoch could go back to any version.

**Fix.** The provider of a trace withdraws nothing. The observer now counts a version below one that the provider has published as a regression, whatever the epoch. A new epoch still excuses leaving a forged version.

`assertMonotonicVersions` of the browser tests now rejects every change of epoch, except away from a value that the test names as withdrawn. It also rejects a return to such a value, and an earlier `publishedAt` under a higher version.

Without `publishedAt` it rejects the return of content that the peer had replaced. The observer needs no such rule: its provider numbers every version, so older content under a higher number is a `hash_mismatch`. The audit compares the order of publication.

**Test.** "lower version in a new epoch" in `TestViolations` expected no violation, and now expects one. `js/test/e2e-checks.test.ts` has the cases of the browser tests' check.
