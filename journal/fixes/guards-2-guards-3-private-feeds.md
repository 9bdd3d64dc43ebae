# guards-2, guards-3: private feeds and the mesh

**Found by** the tester of guards against bad input (a model).

**How they showed.** guards-2: after a forward step of the wall clock during a `Retry-After`, a native peer sent its private feeds' names and contents to their holders.
guards-3: a publication with a private feed's descriptor, sent before the application subscribed, was shown as that feed's live value.

Two more testers (models) found the same cause in plain use, where one release or peer declares a source private and another public: operations-2 and clients-14 (the public feeds rooted at the private peer never load),
operations-3 (`Subscribe` fails, or shows a peer's content) and clients-16 (a public feed in the fallback shares the private feed's group).

**Cause.** Privacy was a flag on an entry that both sides used, and each path had to test it. `Subscribe` set the flag on a public entry and kept its record and lease.
`restartFromTree` did not test it.

**Fix.**

- The table's key is the id and the scope. A private subscription always starts with a new entry, and message handlers can find only public ones.
  A public feed with the same id is relayed and held beside it. So a neighbor can no longer make `Subscribe` fail by subscribing first, or tell from a missing answer that the peer watches the feed.
- A private entry never has a link, a holder or another member, which `CheckInvariants` now checks. Only a message that is routed by the feed's id could leave.
  Those are built by `newFeedMessage`, and the routing layer drops them for a private feed.
- A private entry ends with its subscription. It used to stay until the next tick, or for 11 minutes in a tab's own group, so the next subscription got the
  previous one's record, its open request and its version history. That was the core's form of browser-1 and browser-7.

A private subscription also dropped the public versions that the peer held under its id, although the root had counted them. It now [keeps them](tooling-1-private-subscription-deletes-saved-versions.md).

**Options.** A secret id for private feeds would have let the routing layer filter by id alone. Every call to and from the driver would then need a translation,
and a missed one fails silently. Filtering by the public id would also drop the replies that a peer without the private feed sends, which reveals it.

**Tests.** The tests of `private_test.go`, four of them batched and not. All fail without the fix, except the batched clock step.

**Cost.** A private feed that is subscribed again within a second makes a new request.
