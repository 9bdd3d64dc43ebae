# Lag was taken for a step of the provider's clock

Ids: freshness-1, freshness-2, freshness-8. Found by the freshness tester (a model), in the fix of ledger-3. Each showed values 8 to 12 s outdated as live, where the code before that fix was stale.

| id | our wrong assumption | fix |
| --- | --- | --- |
| 1 | No proxy delays `as_of` and `Date` for a minute, so their agreement outweighs the device's clock by then. | Only times that went backward overrule a device that supports the old bound. |
| 2 | A device that is slow by just the lag is a coincidence. Among many fetchers it is the rule, a growing lag passes every error, and the step was handed to all. | The round carries a floor (`lease/clock_floor.go`) for the bound that devices have agreed with, or behind which responses stalled or went back. A shortfall that grows is no step. |
| 8 | A device supports a bound only within 0.5 to 2 s. One that was 1 s slow let a lagging replica pass for a return to the earlier clock. | It supports the bound if it is nearer than half the step. |

Test: `TestLagThatBeginsIsNoCorrectionOfTheClock`, and two shared cases.
Cost: a provider whose clock steps back from the right time to a wrong one stays stale, unless a higher version with an earlier `as_of` proves it. About 7 bytes per round with `as_of`.

What remains: on an unversioned feed whose devices are all slow by the lag, an abrupt switch to a lagging replica gives the responses of a corrected clock, and shows live.
`TestAbruptLagOfAnUnversionedFeedIsNotLiveOnSlowDevices` shows it, and is expected to fail. The fix of ledger-3 added this case; undoing it for such feeds would leave them stale for hours after a real correction, and has not been tried.
