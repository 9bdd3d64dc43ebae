# soak-3: `Get` failed after 30 s for a saved version that the caller held

**Found by** the tester who repeated the load record (a model): 3 of 336 and 6 of 366 calls, at 6 calls a second after a restart and during a split. It was a cost of the [receipt](overloaded-get-returns-earlier-content.md).

**Cause.** A busy call needs a confirmation or a receipt. A root that was caught up sent no receipt, so a confirmation that a replica stopped or lost needed another attempt.
Newer calls got the retry tokens first, so under a steady rate an old call had no further attempt, and completed without its content.

**Fix.** Every root sends the receipt to a busy caller. In every other second, the tokens go first to the oldest calls that have content and have waited 7 s. The rest of the time keeps calls without content from starving.

**Test.** `TestCallThatLacksOnlyAReceiptGetsTokensBesideNewerCalls` fails without the order of the tokens. `many-splits` at 30 tabs had 39 late or failed calls on 11 of 30 seeds before, and 13 on 6 seeds after.
The tester's script is gone, so the case was not repeated on real processes.

**Cost.** A busy caller's calls without content can get half as many retries. One that no root answers for 30 s still fails for a version that it holds, because returning it would bring back the replaced contents.

`TestBusyCallerReturnsAVersionThatItHoldsIfNoRootAnswers` is expected to fail.
