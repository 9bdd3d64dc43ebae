# After the payers restarted, watchers showed a withdrawn fork again

Id: replica-6. Found by the replica tester (a model), on real processes. The fix of connectors-7 caused it.

The display let a later revision overrule an earlier publish time, but a fetcher that knows no record gives any response a later revision, also a lagging replica's.

The display now orders two contents of one version as the holders do (`replica-1-lagging-fork.md`), by `as_of` too, and also where the displayed one is restored.

Test: `TestLaggingForkWithALaterRequestIsNotDisplayed`. Cost: after a reorg to an earlier timestamp that no running fetcher has seen both sides of, a peer that showed the orphan stays stale until the next version.
