# Results with a substituted record

All figures are simulated.

`e2e/oracle.test.ts` once saw a stale state beside a modified peer. The same mesh in virtual time (three tabs, the modified peer, a late fifth tab, a sample every 2 s, 40 s)
went stale in 22 of 300 seeds, always with a modified root that sent an old, validly signed record. Forged and replayed records never did.

A result's record travels beside its body, so the fetcher or any relay can replace it. An invalid record made the members ignore the result. An old one made them count the answer
of a lagging replica: that raised the ledger's excess and its measured lifetime, and the request gap grew from 2 s to between 4 and 6 s.

| rule | stale runs |
| --- | --- |
| an old record is a lagging replica's answer | 22 of 300 |
| a result with an older record than its fetcher can have accepted is invalid | 0 of 1,000; 49 of 50 if the peer repeats the displayed sample |
| so is one that calls the round's own sample new, in the next period | 0 of 1,000 for each of five behaviors |

The first guess was that the wasted requests used up the balance. The ledger's reason was `excess`. Ranking such a member last was not built: a recipient cannot tell whether the
fetcher or the root has replaced the record, and members that rank differently pay twice. The modified member is therefore still elected, and each of its turns costs a request and 0.5 s.

What remains: with latency spikes of up to 150 ms, 1 of 3,000 runs went stale for a moment. The fetcher avoided its link to the root during a spike and published through the modified
peer, whose valid old record causes no distrust, and the resend came too late. With the 12 feeds of the browser test, whose invalid records do cause distrust, that was 0 of 600.
