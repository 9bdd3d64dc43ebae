# T3: the checkers accepted any lower version if the epoch rose (partly open)

**Found by** reading the checkers.

**Cause.** They compared (epoch, version), so a peer that invented an epoch could go back to any version.

**Fix.** The provider of a trace withdraws nothing. The observer now counts a version below one that the provider has published as a regression, whatever the epoch. A new epoch still excuses leaving a forged version.

**Open.** `assertMonotonicVersions` of the browser tests has the old rule, and no checker sees older content under a higher number of a source without versions.

**Test.** "lower version in a new epoch" in `TestViolations` expected no violation, and now expects one.
