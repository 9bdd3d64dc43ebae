# republished-content: constant content without versions is mostly stale in `mesh` mode (open)

**Found by** the reads tester (a model), in a browser.

**Symptom.** A provider published the same content every 6 s, with a new publish time and no version. The feed was requested at 1, 1, 4, 7, 12, 35 and 107 s, and was live for 5% of the second minute. Content that changed was always live.

**Cause.** Without the provider's numbers, records with the same content are one version, which may be requested 8 times.

**Not tried.** Counting each publish time as a version would change what the promise on cost counts. A source can map `version` to the publish time. `TestRepublishedContentWithoutVersionsIsLive` is expected to fail.
