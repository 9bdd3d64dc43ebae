# guards-12: forged replies make watchers pay

**Found by** the tester of guards against bad input (a model).

**How it showed.** A receive-only visitor sent each watcher of a `trustPeers` feed a holder's reply every 100 ms, with a higher revision, an empty ledger and a due time in the past.
The mesh paid 12 requests per update.

**Cause.** A reply with any later record replaced the member's ledger and round. The contract's bound on the next request was capped at 5 s after the reply's own due time.
A result or an update with a later record could likewise bring any income. The missing invariant: reports cannot count as more updates than the contract allows.

**Fix.**

- Other content of the same version keeps the ledger, and can only postpone the next request.
- `limitReportedUpdate` follows all three ways in which a later record arrives. A token bucket that only time fills, at the contract's shortest interval, must have a token.
  Otherwise the peer keeps its ledger and its due time. With a token, `Ledger.LimitGain` removes any income beyond the tokens.
- A received time is never zero, which would mean that the peer has no round, and takes the next one unchecked.
- The cap on the contract's bound counts from the arrival of the report if that is later than its due time.

**Options.**

| option | why not |
| --- | --- |
| accept replies only from holders, or with a nonce | Origins are not authenticated, and results and updates carry later records too. |
| a second ledger of the tab's own requests and responses, as in groups | Each of five members sees every version as new, so it allows five times the bill. Every new volunteer would also bring a new allowance. |
| drop reports that have no token | A forger would use up the tokens, and members would then repeat each other's requests. |

A first version kept the ledger unchanged when a reply with a later version had an empty one. The version's limit then filled, and a signed feed stopped. The update is now settled in the peer's own ledger.

**Test.** `TestForgedRoundsDoNotRaiseTheBill` forges for 2 of 10 minutes, with 300 updates: four kinds of message, each with a higher revision, version or epoch, and with the provider's own signature.
Simulated, the worst case fell from 1,135 requests and 20 for one version to 325 and 4. With 80 ms of latency and forgeries for all 10 minutes it is 403 and 4.

**What remains.** A forger of versions is believed at the contract's rate. A feed that is much slower than its shortest interval, or declares none, can so cost more than 1.5 requests per real update.
See [K8](K8-unsigned-sources.md).

**Cost.** A long poll that publishes faster than its `minIntervalMs`, or than 4 times a second without one, earns no income for the excess.
