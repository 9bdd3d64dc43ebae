# Get is late on very bad networks

Id: K12. From the project's earlier records, all simulated. **Open.**

`Get` takes over 10 s or fails under 55% loss, with 1.5 s of latency per link, through a slow tab, or among three tabs that come and go.

With 1.5 s per link, a route of three hops each way takes 9 s before any loss, so no choice of retries meets the limit. `TestGetIsOnTimeOverSlowLinks` is expected to fail.

The case of three tabs has 220 feeds and 20 calls a second on saturated uplinks, and got worse with the [confirmation of answers](K1-holder-that-missed-a-replacement.md).
A holder whose neighbors have all left cannot tell that from a cut, and waits for the other routers on the tracker before it returns its own copy.

| seeds 27, 28 and 29 | late or failed calls of about 12,000 | versions delivered on time |
| --- | --- | --- |
| before the changes to storage | 1, 0, 0 | 68%, 76%, 77% |
| the holder waits if the tracker counts another member | 72, 111, 48 | 60% in seed 27 |
| it waits only if a router with a share has sent a signal (chosen) | 2, 55, 48 | 61%, 66%, 67% |

The wait also made holders late in `many-splits.yaml` at 30 tabs, where the three survivors of a mass crash hear each other on the tracker. It now needs a router whose component has three tabs and a quarter of the share,
because no other can have saved a replacement. Another late call there had links to both holders: dials and calls for lost versions took every token, so it never reached the attempt that asks the neighbors.
A peer that has lost all but six neighbors now asks them at once (`TestFirstAttemptReachesTheOtherSurvivorsOfAMassCrash`). That scenario had a late call in 2 of 20 seeds before all changes to storage, and has one in 3 of 36 now.

Unconfirmed calls also repeat their attempts, which took a twentieth of the uplink, and other changes of the same days are in these figures. A call that has a record now retries every 2 s from its third attempt; seed 29 then had 31 late calls.
Sending the root's queries during congestion too changed nothing beyond the noise. We kept the wait, because the alternative is a withdrawn value.

The wait of 7 s after a change of the root is gone in most cases; see the [witnesses](K1-holder-that-missed-a-replacement.md#witnesses). They do not help a holder whose neighbors have all left.
It gets the same packets as one that was cut off while the others saved a replacement, and the routers that it hears on the tracker may have that replacement, so that wait stays.
