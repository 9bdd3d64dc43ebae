# browser-7: a private feed stayed `loading` for the second user of a browser

**Found by** the browser tester (a model).

**How it showed.** The second user's account, whose `publishedAt` was earlier than the first user's, never showed.

**Cause.** The stored row of a private feed had `publishedAt`, and every response with an earlier time counted as a lagging replica, without
a time limit.

**Fix.** Only the position of a private feed is stored and restored, as the documentation said. A lower version is then overruled by the
rules for sequences without times.

**Test.** "the publish time of one user does not keep the next one loading" in `js/test/version-floor.test.ts`.

**Cost.** For a private source without versions, the first poll after a reload is no longer compared with the earlier publish time. With a
cookie, a lagging replica and another user give the page the same responses.

**Rejected options and wrong guesses.** A hash of the credentials in the row would tell users apart only for headers and secrets, would take
a refreshed token for another user, and would let a password be guessed offline.
