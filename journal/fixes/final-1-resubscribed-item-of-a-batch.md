# final-1: an item that was subscribed again made a stuck replica's batch live

**Found by** the tester of the last fixes (a model), in the fix of lag-1.

**Symptom.** In a polled batch, quiet items were live for 30 s behind a stuck replica once one item had been subscribed again.

**Cause.** An item that is ahead of its known version was taken to show that the response is later than all others since that item's first. It had not been in the responses while it was unsubscribed.

**Fix.** It vouches only against items whose last accepted response had it too, and accepted it. The first fix lacked that last condition, so an item whose new version failed `validate` stayed ahead for good; the reviewer (a model) found that.

**Test.** The final-1 case of `js/test/batching.test.ts`.
