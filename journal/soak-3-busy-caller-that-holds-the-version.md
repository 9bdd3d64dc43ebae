# soak-3: `Get` failed after 30 s for a saved version that the caller held (open)

**Found by** the tester who repeated the load record (a model): 3 of 336 and 6 of 366 calls, at 6 calls a second after a restart and during a split. It is a cost of the [receipt](overloaded-get-returns-earlier-content.md).

**Cause, by reading.** A busy call needs a receipt or five attempts. Newer calls get the retry tokens first, so under a steady rate an old call has neither, and completes without its content.

**No test.** With 100 pending calls, 15 more a second, two crashed holders and 30% loss, the core's test network returned the version in time on 30 seeds.

**To try.** Give the tokens first to the calls that have content and await only a receipt. Returning the content at the timeout would bring back the replaced contents.
