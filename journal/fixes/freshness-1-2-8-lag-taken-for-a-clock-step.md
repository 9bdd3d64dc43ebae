# Lag was taken for a step of the provider's clock

Ids: freshness-1, freshness-2, freshness-8. Found by the freshness tester (a model), in the fix of ledger-3. Each showed values 8 to 12 s outdated as live, where the code before that fix was stale.

| id | our wrong assumption | fix |
| --- | --- | --- |
| 1 | No proxy delays `as_of` and `Date` for a minute, so their agreement outweighs the device's clock by then. | Only times that went backward overrule a device that supports the old bound. |
| 2 | A device that is slow by just the lag is a coincidence. Among many fetchers it is the rule, a growing lag passes every error, and the step was handed to all. | The round carries a floor (`lease/clock_floor.go`) for the bound that devices have agreed with, or behind which responses stalled or went back. A shortfall that grows is no step. |
| 8 | A device supports a bound only within 0.5 to 2 s. One that was 1 s slow let a lagging replica pass for a return to the earlier clock. | It supports the bound if it is nearer than half the step. |

Test: `TestLagThatBeginsIsNoCorrectionOfTheClock`, and two shared cases.
Cost: a provider whose clock steps back from the right time to a wrong one stays stale, unless a higher version with an earlier `as_of` proves it. About 7 bytes per round with `as_of`.

## An abrupt lag on slow devices

With all devices slow by the lag, or a provider whose clock is fast by as much, an abrupt switch to a lagging replica still showed live: on an unversioned feed, and on one whose versions are rarer than the lag.
Those are the responses of a corrected clock, so the feed is now stale in both. We removed the two witnesses that lag can imitate: the device's clock, and the return to an earlier bound.
The others stay, because lag cannot give them: a higher version with an earlier time, a broken contract, and `as_of` that agrees with `Date`. The content of an unversioned feed is none: a lagging replica returns content that no sample has seen.

Three things depended on the device's clock:

- **A signed feed** refuses a higher version with an earlier time, so its proof never became a sample. It is now noted before the verdict. Keeping it in that fetcher's clock failed after a step of 45 s, since others had made the next requests, so it travels with the round.
- **Its watchers** see neither that response nor `Date`. They follow a fetcher whose lease shows that it has accepted the step, if their device or their neighbors agree.
- **A fetcher that is new since the lag began** has no bound of its own. The floor now holds whenever the responses are behind it.

Tests: `TestAbruptLagIsNotLiveOnSlowDevices`, `TestFetcherThatIsNewSinceTheLagBeganGivesNoLease`, one shared case.
Cost: without `Date`, a feed whose versions cannot show a correction of 5 to 60 s stays stale until its round is rebuilt by tabs that never saw the old clock (`ledger-3-field-7-clock-steps.md`).

What remains: a bound that is over a minute ahead of the device is still withdrawn, so that one wrong time zone does not stop a feed for good. A lag of over a minute that begins on devices which are as slow is therefore live.
`TestAbruptLagOfMinutesIsNotLiveOnDevicesThatAreAsSlow` is expected to fail.
