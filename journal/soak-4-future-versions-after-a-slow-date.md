# soak-4: after a restart with a slow `Date`, an unversioned feed's versions were up to 63 s in the future (open)

**Found by** the tester who repeated the load record (a model), in 4 and 5 of 12 feeds with the timing `none`. No version decreased.

**Cause.** `rebaseOnRestored` renumbers a record and keeps `notice.recordAge`, as `rebaseOnStorage` did before [its fix](audit-1-version-after-a-slow-date.md).

**No test.** That fix's test passes with the timing `none` on 30 seeds, with kept and with empty disks, so it does not reach this code.
