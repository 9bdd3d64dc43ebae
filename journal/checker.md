# What the checker may believe

A report is only worth what its checker does not take from the system under test. Release 0.1.0 took three things, and its link model had one fault that could hide a recovery.

## Limits

The 5 s and the 3 holders were the core's constants, so a change of either would have passed every test. The checker now has its own.

## Holders on several hosts

A host sees only its own tabs, so its trace listed the holders that the saving tab named, and `false_saved` could not fail.

| option | result |
| --- | --- |
| list only the holders that the host saw | every save is false, and other readers of the trace lose the list |
| write `held` events, and ignore `holders` | browsers write none, so a save that includes one is false |
| write `held` events, and let `open` say whether a tab writes them | chosen. A named holder needs its event unless it cannot write one |

If every opened tab writes them, a holder that never opened does not count either. With browsers in the run it does, because a browser whose Worker restarts has an id that no trace names.

## Epochs

Versions are ordered by (epoch, version), so a peer could hide any regression by raising its epoch. Counting that as a regression would reject the correct trace of a provider that
restarts. The report has `epoch_changes` instead, and the acceptance tests require 0, because the mock provider never withdraws a version.

## Loss on TCP

A segment's retransmissions were all drawn at the loss rate of its first attempt, up to 1,000 of them. Under `loss: 1` a message sent in a 10 s event arrived after 360 s, and blocked its
connection until then. Refusing `loss: 1` would have left 0.999 almost as wrong. Each attempt now has the rate of its own time. Simulated, one tab with 15 s of total loss is live again
within the 2-minute run (`TestRequestsArriveOnceTotalLossEnds`).

## Extreme values

23 scenarios of 5 tabs and 25 s, each with keys at the ends of their ranges, were simulated with a timeout of 15 s. One timed out: `feed_quiet` for 720 h, because the provider looked for each
feed's next version through all 30 days. The search now stops at the time that the caller needs, and that run takes 0.1 s. The guesses that skewed response times or 100,000 feeds per tab would
overflow something were wrong.
