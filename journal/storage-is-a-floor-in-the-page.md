# A page's storage is a floor, and never evidence

## The problem

Three known issues had one cause: the page believed its storage, or guessed whose it was.

| case | what the application saw |
| --- | --- |
| K5 | A profile restored from a backup showed version 48, marked stale, after it had shown 71. A page sees no metadata of IndexedDB, so it cannot detect a copy. |
| lower epoch | The same copy lacked the withdrawals since the backup, so the epoch fell. |
| lag-11 | After a reload, a private feed followed a stuck replica from version 158 to 145. The page took 20 to 60 s of lower responses for another user's. |

## The rule

1. A stored entry is the floor and `cached`. It becomes a value only when a poll or the mesh delivers it again, and no timeout changes that.
2. A value's epoch is the page's start epoch plus the stored count of withdrawals. The start epoch is the reference clock's Unix millisecond, or the last start epoch plus 1 if that is higher.
3. `owner` is part of a private feed's storage key. No response says who the user is.

The first value follows the rule of empty storage: a poll of this page shows at once, also if it is stale, and a record waits for the core's catch-up.

## Options

**Where the start epoch goes.**

| option | result |
| --- | --- |
| In the stored rows | Rejected by reasoning. Rows are ordered by epoch first, so the tab that opened last would outrank a later version of every older tab, and the floor would fall. The core also reads a nonzero epoch as a withdrawal. |
| Added on the way to the application | **Chosen.** Rows, the Worker's writes and the ABI stay as they were, so the rows of three releases need no migration, and no epoch of a start can admit a lower version. |
| 0 for empty storage | Proposed, because a first visit would keep its small epochs, and withdrawn. After `localStorage.clear()` at a logout the epoch would fall from 1.8e12 to 0. |

A page in the back-forward cache keeps its start epoch while the tab's next page takes a higher one. Its return therefore counts as a start if another page has started since.

**A private source without `owner`.** Bob after Alice and Alice behind a stuck replica get the same responses, so only the declaration can separate them.

| option | Bob, with other headers | Alice with a new token, replica 3 s behind | Alice, same headers, stuck replica |
| --- | --- | --- | --- |
| 0.3.0: guess from the responses | loads after 20 s | floor holds | **lower version** |
| One floor for all | **`loading` without end** | floor holds | floor holds |
| Other credentials have no floor, as on a native peer | loads at once | **lower version** | floor holds |
| **Chosen:** the floor of other credentials holds for 20 s | loads after 20 s | floor holds | floor holds |

The second column matters more in a page than on a native peer, because the manual tells applications to declare the source again for each token.
The row has a 16-bit fingerprint of the URL, headers and secrets. A whole hash would confirm a guessed password offline; a collision only makes two users share a floor.
A key per fingerprint was rejected: tokens that last 15 minutes would push other feeds' floors out of the 2,000 rows.

**Rows of earlier releases** name no owner. The triage proposed to delete them, which loses each floor once. They stay, and each owner without a row inherits the floor.
At first the owner that passed it deleted it. But a second user with a higher version passes it too, and the first user then saw 99 after 100. Keeping it in full force would hold back every later user with a lower version, although its own user has most likely returned.
So a passed row holds for 20 s, as one of other credentials does. A row that nobody has passed holds without limit, because a second user and a stuck replica give the same responses. That wait was silent; it now has the reason `below_stored_version`, and a new `key` ends it.

**Blocked site data.** Chromium denies IndexedDB with the `UnknownError` that a damaged database also gives, so feeds waited 30 s. Matching its message would depend on the wording.
The page asks localStorage, which the same setting denies with a `SecurityError`. Firefox also throws in the constructor of `BroadcastChannel`; the Worker now runs without that channel, which only holders need.

## Cost

- An application that ignores `cached` shows nothing after a reload until the first response, and nothing offline or in `off` mode.
- Users who differ only in a cookie or inside `fetch` share one floor unless the source names `owner`. The next user is `loading` until their data passes it. So is a second user who meets an earlier release's row before its own user has returned.
- Without `owner`, a new token and a replica that is over 20 s behind give a lower version in a new epoch.
- An old copy cannot veto what it never saw. Behind a lagging replica its first value can be lower than one of the lost run, as with empty storage.
- The first value waits for the reference clock's first sample, at most 2 s.

## Tests

`js/test/catch-up.test.ts`, `js/test/owners.test.ts`, the stuck replicas of `js/test/withdrawn-content.test.ts`, and in Chromium `e2e/upgrade.test.ts`.
The other unit tests replace the start epoch with 0, so that they still compare counts of withdrawals across page loads.
The test of page-9 is deleted, because it concerned only a rollback to 0.2.0.

The script of browser-2 waited for epoch 1. It now waits for the first epoch plus 1, and compares the versions across the reload whatever the epoch.
