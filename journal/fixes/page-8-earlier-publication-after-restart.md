# page-8: after a reload in `mesh` mode, a feed without versions showed earlier content as live

**Found by** the page tester (a model).

**How it showed.** With a replica 25 s behind, a lone tab showed content that was published 22 s before its stored value, under a higher
version.

**Cause.** The new peer had no history, so it accepted the response, and any live record with a higher version overruled the restored one.
Without provider versions that number is only the time of the request.

**Fix.** For such a feed, a record that was published before the restored one does not replace it, unless it is of a later epoch or the
restored time is in the future. browser-7-second-user-loading.md has the half for private feeds.

**Test.** `TestRestartedFetcherWithoutVersionsShowsNoEarlierPublication`.

**Cost.** The feed stays stale until the provider's times have passed the restored one.
