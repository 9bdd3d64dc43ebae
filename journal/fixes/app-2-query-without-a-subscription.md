# app-2, app-6, report-4, report-5, open-71: a query was a `success` with old data

**Found by** the application tester and the tester of other projects' bug reports (models). open-71 was in the documents.

**How it showed.** `fetchQuery` returned its previous result while another subscriber kept the feed live (app-6, report-4). Data from
`prefetchQuery` or `hydrate` stayed a `success` with a disabled observer, for 29 s if it was restored after the mount, and in any case
for the first render (app-2, report-5, open-71).

**Cause.** Only a query with an enabled observer was corrected, and only after some kinds of write. `staleTime` asked whether the feed was
live, and not whether the query had its value.

**Fix.** Every write to a query with a feed's key, other than the binding's own, is followed in the same call by the state of its
subscription, or by an `error` if it has none. A query is fresh only while it has the feed's current state. The client's default
`placeholderData` and `persister`, which also make a `success`, are switched off.

**Test.** `js/test/query.test.ts`, from "fetchQuery returns the current value each time" on.

**Cost.** `dehydrate` keeps only a `success` by default, so it no longer keeps the result of `prefetchQuery`.
