# retest-4: `X-Pool-Key-Hash` and `X-Pool-Key-0` were not part of the feed id

**Found by** the tester of the fixes (a model), in browser tabs. It is the rest of [again-8](again-7-again-8-ambiguous-header-names.md).

**How it showed.** Tabs with different values in such a header showed each other's data as live.

**Cause.** The rule for credentials skipped the qualifiers at the end of a name, and the exception for assets did not.

**Fix.** In Go and TypeScript, the exception skips those that an asset can have: a number, a version, an id, `hash`, `value` and `header`. Only names with an asset's word directly before `key`, `token` or `session` change, so plain credentials keep their ids.

**Test.** Three cases in `testdata/parsing-cases.json`, which both languages run. The tester's script passes.

**Cost.** A credential in a header such as `X-Market-Key-2` gives each user a feed of their own, as one in `X-Market-Key` does (`again-7`).
