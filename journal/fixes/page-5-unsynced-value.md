# page-5: a Go subscription showed a version that was never stored

**Found by** the page tester (a model), as a regression of this round.

**How it showed.** A version that one subscriber had rejected showed in a later subscription, and an older one followed a crash.

**Cause.** The fix of clients-6 did not store a rejected value, but each subscription still judged it for itself.

**Fix.** The node's verdict is binding. When the subscriptions change, the value is checked again, and stored before it shows if one accepts
it.

**Test.** The end of `TestInvalidValueOfAPeerDoesNotReplaceTheStoredOne`.

**Cost.** A `Validate` whose verdict changes with time is asked again only at the next version or subscription.
