# state-7: `doctor --config-only` accepted files that `peer` cannot run

**Found by** the saved-data tester (a model).

**How it showed.** With 8,193 feeds, or one feed in both scopes, `doctor` exited with 0, and `peer` started and then exited with 1, which a supervisor restarts.

**Cause.** The loader checked each feed by itself.

**Fix.** It also checks the set: the number of distinct feeds, and that equal feeds agree in their scope and, if private, in their credentials. Both commands exit with 2.

**Test.** `TestConfigThatNoPeerCanRunIsRefused`.

**Cost.** None.
