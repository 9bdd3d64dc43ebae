# The transport's queues expired the wrong messages

Ids: limit-4 and open-16, in part. The limits tester (a model) found the first bug on real peers, and a reviewer (a model) the second in simulation. The third came from looking for the same mistake.

| bug | how it showed | fix | test in `transport` |
| --- | --- | --- | --- |
| `pumpBulk` applied `bulkTimeout` only while the window had room, and answers keep it full. | In a simulated overload 5,287 transfers started after their 15 s, the oldest after 108 s. | The timeout applies before the window is looked at. | `TestQueuedTransferExpiresWhileAnswersFillTheWindow` |
| `sendBundle` filled a packet, and then dropped it because its first message had expired. | 390 messages under 1 s old were lost in one `short-visits` of 30 tabs. | An expired message takes only other expired ones with it. | `TestExpiredMessageDropsNoFreshOneOfItsLink` |
| An update that replaced a queued one inherited its age. | The latest version of a feed could be dropped a moment after it was queued. | It inherits at most half of `queueTimeout`, which still shows the congestion. | `TestUpdateDoesNotExpireWithTheOneThatItReplaces` |

Each test fails without its fix. The fixes cost one pass over the queued transfers per flush.
