# core-2: after a sleep, the version of a feed without versions jumped weeks ahead

**Found by** the core tester (a model).

**How it showed.** The only peer with a feed's state slept. The next version led UTC by 20 days, or by 416 in a batch, and each further sleep added as much.

**Cause.** A sleep resets the notice and keeps the record. The notice's time, zero for unknown, was sent as an age or as the oldest stamp, and the receiver set the feed's clock by it.

**Fix.** A time that no stamp can express sets no clock, whoever has sent it. The next fetcher then starts from its wall clock, above the known version.

**Test.** `TestFeedWithoutVersionsIsNumberedByTheWallClockAfterASleep`.

**What remains.** A version that is already ahead stays so, because versions do not fall.
