# A late publication hid the next, punctual one

Id: ledger-9. Found by the ledger tester (a model).

A lease ran a whole period from the last publish time, so one version that was 12 s late moved it by 12 s. The punctual version then counted as early, and shortened leases for an hour.

The evidence now keeps how far the known version is beyond its slot (`lease/lateness.go`, `lateness.ts`), and the lease counts from the usual slot. With a surplus the plan also asks there.
If the next version follows by a period, the slots have moved. Delays add up over at most two versions, or a provider that sleeps for a period after each would drift into being always stale.

A wrong guess: the version after an early one also looks late. The extra requests took that test's live time from 75 to 72%, so they are left out where earliness explains it.

Tests: `TestLatePublicationDoesNotMoveTheSlots`, two shared cases. Cost: a phase that has really moved costs one request, and stale time for one version.
