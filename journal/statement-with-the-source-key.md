# A provider's statement covers the source key

## Problem

Id: guards-8, found on real processes. If one key signs `/prices/eth` and `/volumes/eth`, and both feeds have the name `eth`, a peer can publish a record of the second as the first.
No change to the peers alone can fix that: in one execution `/prices/eth` returns some signed bytes, in another `/volumes/eth` returns the same bytes and a peer relays them, and a watcher receives the same messages in both.

## Options

| option | result |
| --- | --- |
| refuse two sources with one key and one name | built for 0.3.0. It misses a peer that declares only one, so the script still failed, and it refuses the default name `name=eth` |
| accept both formats everywhere | closes nothing: the old record is replayed |
| sign the feed id | a provider would have to know the namespace, the timing and the URL of each application |
| **sign the source key, and refuse the first format as an update** | chosen. Each signer changes once |

The key has a 16-bit size before it, so `price` with `seth` differs from `prices` with `eth`. A fetcher's own statement is unchanged, because it covers the feed id.

## Stored records

They must stay retrievable, so holders and `Get` try the first format when the second fails. A format byte in the record would have saved that second check, which only an invalid or old record costs,
but it would have changed the encoding of every stored row's successor. Verification is strict by default, and only four call sites opt in: a copy, a store message, an answer to `Get`, and the restored floor. The test fails without each of the first three.

What remains is the same pair of executions for records from before the upgrade: a `Get` without a hash, for a version that no holder has, can be answered with the other source's record.

## Wrong guess

We took the change for invisible to our own tools. The demo, the browser tests and a benchmark declared keys of their own for the mock provider's feeds, and were never live until they used the group's name, which it signs.
