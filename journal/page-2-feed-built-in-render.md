# page-2: a feed that was built during a render never loaded

**Found by** the page tester (a model), as a regression of this round.

**How it showed.** With an inline `fetch` in a parent that rendered every 100 ms, the feed stayed `loading` and sent 150 requests in 15 s. A
private feed with a timestamp header subscribed again at each result.

**Cause.** The fix of browser-1 took every new function or header for another user, and a public feed restarted its poller for it. The
repeated render that detects an inline function repeats only the hook's own component.

**Fix.** A public feed takes a new `fetch` without a restart, and restarts for other headers at most every 10 s. The hook tracks each
header, secret and `fetch` by itself. One counts as made by rendering if it changes in the repeated render, or twice in a row together with
the feed's state. A parent's `fetch` does from its sixth change in a row within 2 s of the previous one.

**Test.** The tests from `RENDER_OPTIONS` on in `js/test/credentials.test.ts`.

**Cost.** A parent's inline `fetch` costs a private feed five more requests at the start, and a restart at each render that follows a pause
of 2 s. A parent's per-request headers now follow the same rule, and requests carry those of the latest render, where they carried the first.

**A missed change of user.** A header that the hook's own component computed in every render was ignored whatever its name. With a nonce in `Authorization`, the next user saw the
previous one's data, and requests kept that token. Such a header now restarts the feed in each render that is not for the feed's own state, after 1 s if that has happened five times in a row.
The test is "a header that differs in every render does not hide a change of its user".

**Still open**, with a test that is expected to fail: a private feed with another `Authorization` in every render does not load while renders come faster than the provider answers. No hook can
tell that from a change of user at each render, in which showing any response would show another user's data. For the same reason the previous data stays until the next poll if the user changes
inside an inline `fetch`, or inside such a header in the very render that shows a new state of the feed: a restart in those renders would never end.

**Rejected options and wrong guesses.** Ignoring a header after several quick changes would also ignore `Authorization` after quick changes
of user. To the hook the two are the same sequence of props.
