# read-9: a private query with an inline `fetch` sent requests without limit

**Found by** the tester of the clients' fixes (a model).

**How it showed.** The query stayed pending, and sent about 150 requests in 10 s.

**Cause.** Each function gives another key, and each result causes the next render. Only `useFeed` counted such restarts.

**Fix.** After five subscriptions of one feed in a row that have ended just after their first result, `getOptions` returns a query with a fixed key that fails
with the error of `useFeed`. A repeated key ends that.

**Test.** `js/test/query-private.test.ts`: "whose fetch is declared in every render", and "follows many changes of its token".

**Cost.** None.

**Failed attempt.** Counting every new key also stopped an application that memoizes its options, at its fifth token.
