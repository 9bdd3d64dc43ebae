# operations-12: a peer that was switched to `receiveOnly` still holds and uploads

**Found by** the operations tester (a model). **The behavior stays, and the document was wrong.**

**Cause.** `RestoreHeld` does not read the option, so such a peer serves the versions that it took earlier. It takes no new ones.

**Attempt.** Ignoring the entries made the tester's script pass, and broke `TestOneRestartedHolderServesEverySavedVersion`, whose last holder restarts as receive-only: ten saved versions could not be retrieved.
The two promises cannot both hold here. The peer has the only copy of a saved version, so either it uploads that copy or the version is lost. It cannot know beforehand that another copy exists without sending its inventory, which is the holding that was reported.
The brief promises retrieval while one holder lives, so the change was undone. docs/promises.md now says what such a peer does.

**Test.** `TestReceiveOnlyPeerWithStoredVersionsHoldsNone` is expected to fail.
