# clients-17: after a 304, the HTTP cache supplied an outdated price as live

**Found by** the clients tester (a model).

**How it showed.** A price that changed twice within one second stayed at the first change, also for `fetchDirect`.

**Cause.** A request in the default cache mode became conditional on `Last-Modified`, which counts whole seconds.

**Fix.** That mode was removed with browser-5. The bypass header also has `no-store`, so that no browser revalidates its copy.

**Test.** The case `revalidated` of `e2e/http-cache.test.ts`, in Chromium and Firefox.

**Cost.** That of browser-5.
