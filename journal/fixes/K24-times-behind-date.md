# A provider whose times stay behind its Date is never live

Id: K24, from the project's earlier records.

There is no fix (pair 3 of `../leases.md`). In execution A the clock of `as_of` is 20 s slow and every answer is current. In B the clocks are right and every replica is 20 s behind. The bytes, their times and the device's clock are the same for any length of time.
Live in A is a wrong answer in B, and ledger-2 is B with a smaller lag, so the feed stays stale. Its versions are delivered. Leaving the times out of the response mapping makes it live.

`TestProviderWhoseTimesAreBehindItsDateIsLive` is expected to fail.
