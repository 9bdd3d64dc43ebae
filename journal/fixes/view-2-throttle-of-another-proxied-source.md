# view-2: behind the proxy, one provider's `Retry-After` stopped the page's other sources

**Found by** the page tester (a model).

**How it showed.** After a 429 with `Retry-After: 600` for one source, the page sent no request for another source of the same proxy.

**Cause.** A throttle applies to the feeds with the same URL and credentials. All proxied sources have the proxy's URL and no credentials.

**Fix.** The request settings of a proxied source include its key and its chain, by which the proxy chooses the provider and the cap.

**Test.** "one source's throttle does not delay another source of the same proxy" in `js/test/proxy.test.ts`.

**Cost.** Two sources of one provider each meet its throttle once.
