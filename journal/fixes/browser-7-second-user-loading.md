# browser-7, page-8: a private feed stayed `loading` for the second user of a browser

**Found by** the browser tester (a model); the page tester (a model) found that the first fix was wrong.

**How it showed.** The second user's account, whose `publishedAt` was earlier than the first user's, never showed.

**Cause.** Every response with an earlier time than the stored row counted as a lagging replica, without a time limit.

**Fix.** Until a private feed has shown a value, earlier times that persist for 20 s, and will not reach the stored one within 10 minutes,
are another user's. They show in a new epoch.

**Test.** "the publish time of one user does not keep the next one loading" and "ignores a replica that is 25 s behind" in
`js/test/version-floor.test.ts`.

**Cost.** The second user waits 20 s. A replica that is stuck for that long is taken for another user: with a cookie the two give the page
the same responses.

**Rejected options and wrong guesses.** The first fix stored no `publishedAt` for a private feed. That is the only order of a feed without
versions, so after a reload a lagging replica's content showed as live (page-8). A hash of the credentials in the row would miss cookies,
take a refreshed token for another user, and let a password be guessed offline.
