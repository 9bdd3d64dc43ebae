# Epochs

## Problem

Versions never went backward, so one wrong version was final. A provider that returned 9000000000000 once, a time an hour ahead, or a restarted sequence froze the feed on every peer,
and a wiped peer got the bad version back from the others. The defenses made it worse: the bound on growth refused the true block after a stuck node's, and banning the signer of amended content made honest peers ban each other on all feeds.

## Options

- **Let a version go down when the provider says so.** Without a total order, two holders never agree on the latest record, and a lagging replica rolls the feed back.
- **Order by fetch time.** Every lagging answer is then the latest, and wall clocks are 30 s apart.
- **An epoch that leads the order** (chosen). Relays and holders keep comparing records, and only the fetcher needs judgment. A counter cannot be part of a provider's signature, and an unsigned one would let
  any relay roll a signed feed back, so there the signed publish time leads.

The mesh's counter starts at zero again when all its peers have left, while disks remember higher ones. The application therefore sees the peer's own count, which rises only when its displayed version goes down.
That needs a live record, because a holder with an old disk can bring back any epoch, but no lease.

## Telling a restart from a lagging replica

With publish times it is easy: a replica's are earlier. Without them the two look alike for a while, and three facts separate them: a replica returns content that the feed has had, it is at most minutes behind at the usual
rate, and a current answer ends the dispute. A first response has no such history, so a version a thousand times higher than three later ones is dropped even if they do not advance.

Holding a jump back until a second device agrees costs one request, and keeps a single glitch from being displayed at all. It is no defense against a forger, who does not run this code; the epoch is.

## Results (simulated)

`TestFeedIsLiveAgainAfterAWrongVersion` runs the three inputs on signed, timed and untimed feeds, with 1 and 8 tabs, periods of 2 and 12 s, and as the first response or a later one. All 60 cases are live within 30 s.
A replica a minute behind for 35 s starts no epoch. `TestNoWrongVersionIsPermanent` repeats the inputs on 400 random providers each, without a mesh.

## Wrong guesses

- "In the future" first meant ahead of the device's clock. A tab that has slept has a slow clock, so the true version looked wrong and a stuck replica right. The device's clock now decides only if the new response agrees with it.
- Amended content first counted as an update. A field that differs in each response then paid for its own polling without limit. Only the first disagreement now gets an extra request.
- Behind caches half of the samples of an unversioned source are older than the last one. Backing off from them, as from a lagging replica, left the content 67 s old.

## The restored value

An old disk cannot be told from a current one, so a restarted peer could show a version below one that it had shown before. Waiting for the mesh on every start would delay the first value of every reload by 2 s.
The peer waits only if the stored record's own times, or the time of its write, show it to be over 5 s out of date.

The audit then caught a restarted peer that showed a withdrawn version for 6 ms. Its stored record was the first of a new epoch, and a neighbor sent the last of the old one, with 37 ms of lease left.
Any live record with a higher version overruled a stored one, because the mesh's epoch counter may have restarted. But a lease allows 5 s in which a newer record exists, and the stored one can be that record.
Every step from a stored record that its order and publish time do not both support now needs evidence from after the restore. The same gap let a lower version of a higher epoch replace a record that was fetched outside the mesh.

## Epochs after a partition

The audit (`unreliable`, seed 203) showed version 161 live after 162 when a partition healed. One side had accepted a jump and abandoned it in a new epoch; the other had held the jump back, and needed none.
The display took any live record of a higher epoch for a withdrawal, but a lease allows 5 s in which a newer version exists. The rule for restored values now applies to every change of epoch: a step down needs
a later publish time, or a lease from after the displayed record arrived. Relays and holders keep their order, and the next request numbers the current version in the higher epoch.

## A restart behind a lagging replica

In the same run a feed got 1, 1, 25 (lagging), 2, 4 and 18 after version 25, and was stale for the remaining 229 s. The lagging answer erased the dispute although its publish time was earlier, the second dispute
had no prompt confirmations left, and the ledger counted every held response toward the limit of version 25. The ledger also forgot those responses on acceptance, so a provider that stopped at a restarted version was asked 10 times.
Entries now carry a one-byte hash of a held version, and each version has its own count. The ledger lists 16 entries, so 16 answers in 10 minutes without an accepted version still stop a feed.

## Two glitches

Any two implausible responses in a row confirmed each other, so the audit saw version 7292e9 live after a held 7269e9. The second must now be within the feed's growth bound of the first.
That alone would stop a feed that changes from a counter to a timestamp, so three responses over 5 s are accepted whatever their distance.

## A restart while the ledger is in debt

The audit still saw restarts followed after 49 to 85 s, always after a split. The epoch rules were right, and the ledger refused the second request. Four things added up:

- **A held answer counted as a sign that the feed had stopped,** which allows a request every 90 s. It shows the opposite, so it now has the exemption of a woken feed, also in a group: one request per update that is due.
- **The wait in debt doubled with the time since the last version,** also where a split had allowed no request. One request without news after a split of 66 s waited 66 s more. Only requests double it now.
- **A group earned one update per changed feed,** however many versions it had missed. In debt it asks every 10 s, so a 3 s feed repaid 0.46 requests in that time in place of 3.8.
- **Each new epoch forgot the phase,** and finding it again cost about four requests. Publish times that go on now keep it.

20 tabs, a period of 3 s, a restart every 25 versions, and 30% cut off for 45 s and again for 60 s (simulated; 16 seeds before, 32 after). The age is the longest for which a tab on the large side lacked a version, splits included.

| feed | live, before | after | longest age in a run: median, before | after | worst run, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| unbatched, a tenth of the answers lag | 82.3% | 92.3% | 16 s | 11 s | 102 s | 47 s |
| batched (96 seeds after) | 77.7% | 91.9% | 33 s | 11 s | 66 s | 68 s |

One batched run in 32 stopped for good at first. Tables kept the state with the later answer, so a held answer on the side that had missed 16 versions replaced the other side's dispute, twice, until the version had had its 8 requests.
A state whose last accepted answer and version are both older no longer wins.

Accepting two advancing responses from one device would save a further request. We kept the second device, because one device's wrong endpoint advances too.

## A slow confirmation

In `unreliable` 205 a jump was confirmed by a response that took 3 s. Meanwhile another member had fetched the next true version, in the same epoch, and the jump then replaced it on every watcher, live.
The display compared publish times only across epochs. Within one it now also refuses a record that was published earlier, unless its lease starts after the displayed one arrived.
