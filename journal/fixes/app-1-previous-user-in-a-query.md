# app-1, app-12: a private query outlived its subscription, or ended before its render

**Found by** the application tester (a model).

**How it showed.** With `key={user}` and a cookie, the next user's first render was a `success` with the previous user's data, which stayed
after a sign-out (app-1). Two private feeds with `useSuspenseQuery` and responses of 1.2 s never rendered, and kept paying (app-12).

**Cause.** The lifetime of private data was left to `gcTime: 0`. That is a timer: the next observer cancels it in the same commit, and
under suspense it fires while the render waits for its other query.

**Fix.** `QueryBindings` owns that lifetime. A private query has data only from its current subscription, and a suspended render holds a
subscription until it commits. React renders the next user's component before it unmounts the previous one, so ending the data with the
subscription is too late for the first render. For a feed whose declaration does not name its user, an observer that has yet to subscribe
therefore gets a pending result. If it suspends, React keeps the previous component mounted, so the subscription is started again.

**Test.** `js/test/query-private.test.ts`.

**Cost.** For a feed that may have its user in a cookie or in `fetch`, each new component has one pending render, and each new `useSuspenseQuery` of an
observed feed costs a request. `prefetchQuery` of a private feed leaves nothing. The guard wraps `getOptimisticResult` of the application's
`QueryObserver`, because no option of TanStack Query depends on the observer.

**Failed attempts.**

- Emptying the query for every new observer loops when a parent renders a child that reads the same feed.
- Emptying it when the last observer leaves loops under `StrictMode`, which removes and adds an observer each time a suspended tree is
  revealed. The same observer now keeps its data, as an `error`, while it subscribes again.

**What remains.** A render that is suspended when the user changes cannot be told from its own repetition, so it gets the response that
was on its way. `owner` prevents that.
