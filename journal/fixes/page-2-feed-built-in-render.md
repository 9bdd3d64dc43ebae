# page-2: a feed that was built during a render never loaded

**Found by** the page tester (a model), as a regression of this round.

**How it showed.** With an inline `fetch` in a parent that rendered every 100 ms, the feed stayed `loading` and sent 150 requests in 15 s. A
private feed with a timestamp header subscribed again at each result.

**Cause.** The fix of browser-1 took every new function or header for another user, and a public feed restarted its poller for it. The
repeated render that detects an inline function repeats only the hook's own component.

**Fix.** A public feed takes a new `fetch` without a restart, and restarts for other headers at most every 10 s. A private feed with other credentials in every render
is an `error` that names the cause, and stops its requests. It does not load: see [web-1](web-1-web-2-web-3-guessed-credentials.md) for the attempts to make it, and why none can be safe.

**Test.** The tests of `RENDER_CASES` in `js/test/credentials.test.ts`.
