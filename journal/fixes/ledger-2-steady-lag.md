# A steady lag that Date revealed made marks up to 1.8 s late

Id: ledger-2. Found by the ledger tester (a model).

The bound on the provider's clock was raised to `Date` less 1 s. `Date` is rounded down, so the clock can be at `Date` plus 1 s.

Where `as_of` is behind the lower bound from `Date`, the bound now rises to that lower bound plus twice the difference, up to `Date`'s upper bound.
Always taking the upper bound would cost a provider without lag up to 1 s of each lease, and a threshold would cost one with 10 ms of skew the same.

Tests: `TestSteadyLagBehindDateMakesNoMarkLate`, and a shared case. Cost: a provider that lags loses up to 1 s more than its lag.
