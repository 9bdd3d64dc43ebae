# A signed feed shows another source's content (open)

Id: guards-8. Found by the guards tester (a model), on real processes.

If one key signs `/prices/eth` and `/volumes/eth`, and both feeds have the name `eth`, a peer can publish a record of the second as the first. The signed statement has the name and nothing else about the source.

No change to the peers alone can fix this. In one execution `/prices/eth` returns some signed bytes; in another `/volumes/eth` returns the same bytes and a peer relays them. A watcher of the first feed receives the same messages in both, and must show them in the first.

- **A statement that covers the source's key** fixes it only if the present one is refused, which stops every signed provider until it has changed its signer. If both are accepted it adds nothing to a unique name, which `feed` already allows.
- **Refusing two sources with one key and one name** misses a peer that declares only one. We built it, and the tester's script still failed. It leaves the first of the two feeds as open as before.
  It also refuses programs that follow the documentation of 0.2.0, whose only remedy is a change at the provider: the default name, `name=eth`, collides, and so do the names in the audit and in three of the testers' workloads.

The threat model now requires unique names. `TestSignedRecordOfAnotherSourceIsRejected` is expected to fail.
