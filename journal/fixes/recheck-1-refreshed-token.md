# recheck-1: after two token refreshes `useFeed` ignored `Authorization`, and the next user saw the previous one's data

**Found by** the recheck tester (a model). The fix of page-2 caused it.

**Symptom.** A component read its token while rendering. After two refreshes, a change of user left the old subscription in place, live.

**Cause.** A header that changed twice together with the feed's state was taken for a timestamp, and ignored from then on. A token that is refreshed between renders looks the same.

**Fix.** That rule now applies only to headers whose name says that they are per request. Any other header starts a new subscription. Clearing the suspicion after a render without a change was the first idea; a token that the provider rotates with each response would still have been ignored.

**Test.** `recheck-1` in `js/test/credentials.test.ts`.

**Cost.** A private feed with a timestamp in a header of another name starts again at each value.

The rule was later removed altogether: see [web-2](web-1-web-2-web-3-guessed-credentials.md).
