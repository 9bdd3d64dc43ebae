# hooks-2: the next user's private feed never loaded if its `asOf` was earlier

**Found by** the hooks tester (a model). A regression from the fix of web-6.

**Symptom.** With `asOf` and no versions, a second user whose data was an hour old stayed `loading`.

**Cause.** The stored entry had gained `asOf`, which makes earlier responses lagging. The rule that recognizes another user read only publish times.

**Fix.** Without versions, that rule reads `asOf` where the publish times are missing or equal.

**Test.** `hooks-2` in `js/test/credentials.test.ts`.

**Cost.** As with publish times, such a user waits 20 s, or until an `asOf` that advances and is under 10 minutes behind has passed the stored one: a lagging replica gives the same responses.
