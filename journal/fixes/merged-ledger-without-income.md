# A member that returned to a group stayed in debt

**Found by** a fixer (a model), who saw a ledger with 8 minutes of spending and no income in a healthy group.

**Cause.** `window.merge` took over the other ledger's spending and kept its own income, which is zero for the time in which the peer was no member. An unbatched feed's ledger is replaced with the next version, but a group has none.

**Wrong guess.** That the merge lets a ledger spend that income at once. It never raises the balance, so the member was only late.

**Fix.** A bucket in which the ledger has counted nothing takes the other's income, up to the spending that it takes over. The balance still cannot rise.

**Test.** `TestMergeTakesTheIncomeThatPaidForMissedRequests`.
