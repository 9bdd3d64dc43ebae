# operations-12: a peer that was switched to `receiveOnly` still holds and uploads

**Found by** the operations tester (a model). **The behavior stays, and the document was wrong.**

**Cause.** `RestoreHeld` does not read the option, so such a peer serves the versions that it took earlier. It takes no new ones.

**Attempt.** Ignoring the entries made the tester's script pass, and broke `TestOneRestartedHolderServesEverySavedVersion`, whose last holder restarts as receive-only: ten saved versions could not be retrieved.
The two promises cannot both hold here. The peer has the only copy of a saved version, so either it uploads that copy or the version is lost. It cannot know beforehand that another copy exists without sending its inventory, which is the holding that was reported.
Retrieval is promised while one holder lives, so the change was undone. docs/promises.md now says what such a peer does.

**Proof of the conflict.** Durability covers a holder that has restarted with its storage, whatever its options. Let that peer be receive-only and the last of the three. A caller must get the content, and only this peer has it, so it holds and uploads.

A handover does not escape that. Suppose that the peer offers its versions, and stops holding at some time t, when others have confirmed their copies. In a second execution, equal up to t, those others then end. One of the version's three holders
still runs with its storage, and the version cannot be retrieved. So the peer may never stop before the retention ends, and P37 can hold only for versions that it has not stored before the switch. It takes no new one and counts toward no `saved`.
An operator who wants the other side of the conflict deletes `held-1.db`.

The browser driver is on that other side: a receive-only tab does not open the held versions. They stay in IndexedDB, and the next tab that is not receive-only serves them.

**Test.** `TestReceiveOnlyPeerWithStoredVersionsHoldsNone` is expected to fail.
