# lead-6: one replacement block left a 12 s chain stale half of the time for an hour

**Found by** a tester (a model), as a lead that was seen once.

**How it showed.** A block was replaced by one with the same number and a timestamp 2 s later. The lease's test table reproduced it: that lease and the following ones ended 10 s early.

**Cause.** The evidence took each later publish time for that of a successor. The replacement was thus 10 s ahead of the contract, and such earliness shortens every lease for an hour.

**Fix.** In a feed with reorgs and a period, other content of the same version within its slot counts as that version being late. Its lease still ends by the slot, and no later one is affected.

**Test.** "a block that replaces one of its own slot is no early version" in `testdata/lease/cases.json`, in Go and TypeScript.

**Cost.** None.
