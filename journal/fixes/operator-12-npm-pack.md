# operator-12: the README's `npm pack` failed in a fresh clone

**Found by** the operator tester (a model).

**Symptom.** `Cannot find package 'esbuild'`.

**Cause.** `npm pack` runs the build but installs nothing. The install test packed a checkout that `make` had already prepared.

**Fix.** The README says `npm ci && npm pack`.

**Test.** `js/test/install/run.sh` takes that command from the README and runs it in a fresh clone.
