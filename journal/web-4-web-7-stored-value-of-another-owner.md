# web-4, web-7: `state.db` gave a value to another user or scope

**Found by** the web tester (a model), in the fix of clients-8.

**Symptom.** A source that changed its scope showed the value of the other scope (web-7). On a directory of 002b095, Bob got Alice's private value, marked stale, and his own lower version did not load (web-4).

**Cause.** Only private records had an owner tag, only private subscriptions read it, and a record without one belongs to whoever asks first.

**Fix of web-7.** Every record has a tag, and every subscription compares it. Test: `TestStoredValueStaysInItsScope`.

**web-4 is open.** The released formats name no owner, so Bob on Alice's directory and Alice behind a lagging or failing provider give the same file and the same responses.
We hid an untagged record from a feed with headers, secrets or `Fetch` until a response confirmed it. That failed the tests on the files of both releases: Alice no longer got her stored value while the provider failed,
and behind a lagging replica her version fell from 1079 to 1042 after 20 s. What a release stored has to open whole, so we undid it. The first value that this release stores ends the case.
`TestRecordOfAnEarlierReleaseIsHiddenFromAFeedWithCredentials` is expected to fail.
