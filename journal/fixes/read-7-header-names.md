# read-7, read-8: credentials and request ids in other spellings became part of a feed's id

**Found by** the tester of the clients' fixes (a model). Both were regressions of the fix of open-5.

**How it showed.** With a credential in `X-SessionId`, each user had a feed of their own, and another tab's Worker got the value (read-7).
With a random `X-RequestId` in every render, `useFeed` stayed `loading` and kept polling (read-8).

**Cause.** Only the last word of a name was compared, and `id` counted only as a word of its own. A public feed whose id changed in every
render had an equal state each time, so React discarded the render and kept the first subscription.

**Fix.** A final `id` is dropped in any spelling, and a credential's word counts anywhere in the name. A hook whose header in the id changes
in every render is the same explaining `error` as a private feed's.

**Test.** "credentials and request ids in other spellings" in `testdata/parsing-cases.json`. `js/test/react.test.ts`: "a header that changes in every render".

**Cost.** A header such as `X-Session-Currency` now counts as a credential.

**What remains.** A credential under a name that no rule knows still splits the feed, and is not masked for another tab of the same
origin. Its value belongs in `secrets`. The opposite default shows wrong values.
