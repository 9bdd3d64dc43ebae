# read-10: a query that `<Activity>` revealed painted an old value as a `success`

**Found by** the tester of the clients' fixes (a model), in Chromium.

**How it showed.** A memoized component with `useQuery` was hidden for 8 s. Its first frame after that had the price from before, as a `success`.

**Cause.** React unsubscribes a hidden component's observer, reveals it without a render, and subscribes again only after the paint. Options cannot add the layout effect that `useFeed` has.

**Fix.** The listener of React's last subscription still schedules a render. `js/src/query/hidden-observers.ts` calls it when the subscription ends, and again at the query's next write after each hidden render.
An unmounted component does not render, so nothing keeps it. Another framework's adapter gets its last result once more, and a plain `QueryObserver` nothing.

**Test.** `js/test/query-activity.test.ts`. The tester's script had no outdated frame in three reveals.

**Cost.** A hidden component renders once, and once for each update while another observer keeps its query live. It causes no request.

**What remains** (`revealed-query`). A private `useSuspenseQuery` would suspend in that render, and so keep its feed polled while hidden. The listener of `useQueries` belongs to an observer that the cache never reports.
A component that has never been visible has no listener at all.
