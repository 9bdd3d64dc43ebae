# A corrected provider clock left its feeds stale for hours

Ids: ledger-3, field-7. Found by the ledger tester and the field tester (models).

The bound on a provider's clock fell only by 100 parts per million, unless it was a minute ahead. That was deliberate: readings behind the bound are also what lagging replicas give.

A run of such readings is now a `shortfall`, and the bound follows it only with a witness; docs/protocol.md lists them. Forgetting the bound after some time would bring back the frozen replica of `../leases.md`.
The step also made one version look early, which shortened leases for an hour; that is cleared. The bounds on `Date` and on publish times follow steps too.

Two things that we had wrong at first:

- **Each peer would find its own witness.** A member that missed the one update with the earlier time never did, and a batched feed was live for 14%. An accepted step now travels with the round.
- **A feed without `as_of` could forget its phase when `Date` steps.** The known version still had a time from before the step, so the next interval was wrong again. It now forgets at the next version.

Tests: `TestFeedsAreLiveAfterTheProvidersClockIsCorrected` (9 kinds of source, 3 sizes, 2 shapes), `TestLagThatBeginsIsNoCorrectionOfTheClock`, four shared cases.

## What remains

Without `Date`, a feed steps back by less than the time to its next version, or has no versions, and now agrees with the device. In its twin the device's clock is that much slow, and the replicas have begun to lag by as much.
Such feeds first followed the device, which showed the twin live (`freshness-1-2-8-lag-taken-for-a-clock-step.md`). They now keep the shorter leases, and are stale after a step of over 5 s.
`TestUnversionedFeedWithoutDateIsLiveAfterTheProvidersClockIsCorrected` is expected to fail.
