# Storage is a floor, never evidence: native peers and the core

## Problem

Release 0.3.0 showed a stored value if it believed the disk to be intact. It compared inodes, change times and a transaction number in `/dev/shm`, and had separate rules for a detected copy.
Each detector left a case: a snapshot after a reboot, a directory that was moved back, a run in another container, an unmounted volume, a restore to another path. They all have one proof.
A peer that stopped at version 48, and one that reached 71 and was rolled back, have the same bytes, so any rule shows 48 on both or on neither. The owner of a private value was guessed from the trend of the responses, with limits of 20 s, 40 s and 10 minutes.

## Rule

1. A stored record is never displayed. The core gets only its announcement, as the floor, and the driver offers the content as `Cached`.
2. The first value follows the rule of an empty disk, plus the floor's veto.
3. Subscribers get the run's start epoch plus the stored count of withdrawals.
4. The owner tag decides whether a row is `Cached`, only a floor, or another user's. No response and no timer does.

## Which first value

| option | first value's p99, simulated with 300 tabs | cost |
| --- | --- | --- |
| a lease that starts after the run did | `peak` 4.4 s, `mainnet` 16.4 s (a prototype on 6a2397b) | a feed that rests or is delayed has no value until it is current: all weekend for a closed market |
| the rule of an empty disk (chosen) | `peak` 4.3 s, `mainnet` 3.0 s | see below |
| assume that disks are not rolled back | the same | every snapshot shows an earlier version |

The first two rows are from that prototype's runs of 3 minutes. The finished rule, simulated with `sim SCENARIO --tabs 2000 --duration 5m` and seeds 1 to 3, kept every promise:

| first value, ms | 6a2397b | 25afd61 |
| --- | --- | --- |
| `peak` p50 | 2,343, 2,345, 2,349 | 2,417, 2,417, 2,417 |
| `peak` p99 | 3,697, 4,319, 3,825 | 3,761, 4,295, 3,685 |
| `mainnet` p50 | 2,269, 2,295, 2,277 | 2,319, 2,321, 2,311 |
| `mainnet` p99 | 3,183, 3,705, 3,075 | 3,301, 3,537, 3,081 |

The 70 ms at the median of `peak` are this rule's: its parent commit has 2,339 ms on seed 1. A fifth of the new tabs are reloads, whose stored value used to count as the first one.

**What the chosen rule does not give.** Take a peer whose lost run showed version 120, restored from a backup at 100, behind a replica that answers 110. Take another that stopped at 100, of a feed that rests at 110 or is delayed.
They get the same disk and the same responses. The second must show 110, so the first does: never below the stored version, stale if its times show the lag, and in a higher epoch. An empty disk always did.
0.3.0 made a detected copy wait, and a resting feed with a constant `as_of` or delayed data then had no value at all. It also numbered a copy's first response of a source without versions after the start, which a `Date` header that is 70 s slow no longer gets. A wait of up to 20 s for responses with `as_of` was considered, and left out: it would cover only a restore that is quicker than the lag.

## Where the epoch rises

| option | verdict |
| --- | --- |
| a file outside the directory, or the mesh's count | 0.3.0 had both. The first is lost in a reboot, and the second knows no private or signed feed |
| the core starts each feed's count at the time | The core takes a nonzero count for a withdrawal, several tabs order shared rows by it, and its checkers would no longer compare versions across a restart |
| the driver adds a start epoch (chosen) | The core, the rows and the simulator are unchanged, and still compare version numbers. No feed has a withdrawal per millisecond, so a later start exceeds every earlier sum |
| start at 0 on an empty directory | It would keep first runs at epoch 0, but a lost disk would lower the epoch by 1.8e12 |

The time is the reference clock's, so that a device whose clock was years ahead in the lost run, or is behind now, changes nothing. The stored start epoch covers a clock that is set back while there is no reference.

## Which rows are floors

Separate keys for the two scopes, as first planned, would have let a lagging replica lower the version at once after a change of scope. A floor across scopes in every case kept a public feed `loading` behind a user's higher numbering (`TestStoredValueStaysInItsScope`).
So a row is a floor unless its tag proves other credentials, and public rows now have a hash of them too. Only a named owner has a key of its own: a key for each set of credentials would add a row for every renewed token.

Rows of 0.1.0 and 0.2.0 have no scope and no checksum. A fetcher's signature was tried as proof of a public row, but those releases signed private records too. They are floors only, which also keeps a flipped bit from showing.

A later `as_of` no longer ends a floor of an unknown owner. A gateway can stamp it on a stuck replica's data, which is why a running peer does not accept it either.

**A mistake on the way.** The first version passed an owner's key as its own id of 0.1.0, so the migration deleted the row. The checksum reported it in `TestEachOwnerHasItsOwnStoredValue`.

## What stays of rollbacks

`isRewritten` stays, in four lines. A directory in which 0.2.0 wrote after 0.3.0 would otherwise be refused as damaged. The merging of a record that 0.1.0 wrote after a later release is gone: the feed's own record wins.

## Adapted reproductions

`storage-2b` and `storage-4` wait for the first epoch plus one, in place of epoch 1. The mock peer of the guards cases is ported to the core's packages and to the current messages.
