# web-4, web-7: `state.db` gave a value to another user or scope

**Found by** the web tester (a model), in the fix of clients-8.

**Symptom.** A source that changed its scope showed the value of the other scope (web-7). On a directory of 002b095, Bob got Alice's private value, marked stale, and his own lower version did not load (web-4).

**Cause.** Only private records had an owner tag, only private subscriptions read it, and a record without one belongs to whoever asks first.

**Fix of web-7.** Every record has a tag, and every subscription compares it. Test: `TestStoredValueStaysInItsScope`.

**Fix of web-4.** The released formats name no owner. If a private feed has headers, secrets, user information, an `endpointGroup` or `Fetch`, such a record is its version floor, and shows only once the feed's own response
has confirmed it. Since disks-5, every other private feed also waits for that confirmation. The floor is left, in a new epoch, after 40 s of responses that will not reach it within 10 minutes.
Tests: `TestPrivateValueOfRelease020WaitsForTheSubscribersOwnResponse` on the files of 002b095, `TestRecordOfAnEarlierReleaseIsHiddenFromEveryPrivateFeed`, `TestHiddenValueOfAnEarlierReleaseStaysTheFloorWhileAReplicaApproachesIt`.
In the tester's script Bob is `loading` and then live with his own value, after 40 s.

**Cost.** Bob on Alice's directory, and Alice behind a failing provider or a stuck replica, have the same file and the same responses. So in the first run after the upgrade Alice has no value while the provider fails,
and follows a stuck replica after 40 s. A source that changes from private to public in the same step as the upgrade still shows its stored value, because nothing marks that record as private.

**Failed attempt.** Hiding the record for a fixed 20 s let Alice's version fall from 1079 to 1042 behind any lagging replica. It was undone at first, also because the tests of the released files used `Fetch` and expected the value.

`TestPrivateRecordOfAnEarlierReleaseIsHiddenFromASourceThatHasBecomePublic` is expected to fail.
