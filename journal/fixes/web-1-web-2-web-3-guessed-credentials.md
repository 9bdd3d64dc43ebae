# web-1, web-2, web-3: `useFeed` used the credentials of another feed or user

**Found by** the web tester (a model). The fixes of browser-1 and page-2 caused them.

**Symptom.** A public feed was requested with the next feed's inline `fetch`, and the mesh showed that answer live (web-1). The next user saw the previous one's account
after a memoized `fetch` had been refreshed twice (web-2), or when the token was derived during the render (web-3).

**Cause.** The hook guessed which credentials came from rendering, ignored their changes, and called the latest `fetch` through one reference for all feeds.

**Fix.** The guessing is gone. A subscription has the definition of one render, and any other `fetch`, URL, header or secret makes a new one. For a public feed that costs nothing,
because its state does not depend on them. A private feed that is subscribed five times without a result becomes an `error` that says to memoize it, and waits for 1 s without a change.

**Tests.** `web-1`, `web-2`, `web-3` and `page-2` in `js/test/credentials.test.ts`. They replace the tests that required an inline `fetch` or a per-render header of a private feed to load.

**Cost.** A private source that is declared during the render with an inline `fetch` or a computed header worked in 0.2.0, with its first credentials, and now needs `useMemo`.
A public feed with a header that its own component computes in every render restarts every 10 s.

**Why it cannot load.** The render that shows a response has other credentials than the request had. That is the same sequence of props as a change of user in each render, in which the response must not be shown.

**Failed attempts.** Each of these left a path to another user's data: ignoring what changes in a repeated render (web-3), what changes twice together with the feed's state (recheck-1, web-2),
or what changes six times in a row; exempting headers by name; and restarting only in renders that are not for the feed's own state.

The hooks tester (a model) reported the private feed that no longer loads as hooks-8.
