# page-2: a feed that was built during a render never loaded

**Found by** the page tester (a model), as a regression of this round.

**How it showed.** With an inline `fetch` in a parent that rendered every 100 ms, the feed stayed `loading` and sent 150 requests in 15 s. A
private feed with a timestamp header subscribed again at each result.

**Cause.** The fix of browser-1 took every new function or header for another user, and a public feed restarted its poller for it. The
repeated render that detects an inline function repeats only the hook's own component.

**Fix.** A public feed takes a new `fetch` without a restart, and restarts for other headers at most every 10 s. The hook tracks each
header, secret and `fetch` by itself. One counts as made by rendering if it changes in the repeated render, or twice in a row together with
the feed's state. A parent's `fetch` does from its sixth change in a row within 2 s of the previous one.

**Test.** The last three tests of `js/test/credentials.test.ts`.

**Cost.** A parent's inline `fetch` costs a private feed five more requests at the start, and a restart at each render that follows a pause
of 2 s. Still open, with a test that is expected to fail: a private feed whose header a parent computes in every render does not load while
the parent renders faster than the provider answers.

**Rejected options and wrong guesses.** Ignoring a header after several quick changes would also ignore `Authorization` after quick changes
of user. To the hook the two are the same sequence of props.
