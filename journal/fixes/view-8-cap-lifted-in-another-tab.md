# view-8: after a cap was lifted, a second tab's feed stayed `provider_failed`

**Found by** the page tester (a model).

**How it showed.** One tab read the removal of `maxRequestsPerMinute: 0` 30 s before another. That one was live only 50 s after it had read it too.

**Cause.** The shared Worker applies the cap that any tab has read last. The tab that sent its requests applied its own, earlier cap, and
the core took each refusal for a failure of the provider and backed off.

**Fix.** Each request of the Worker names the cap that it applies, and the page checks that one.

**Test.** `js/test/hub.test.ts`: "a request names the cap". `js/test/request-limits.test.ts`: "from another tab's later configuration".

**Cost.** None.
