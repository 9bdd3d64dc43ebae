# quota-cycles: a feed stays throttled after repeated pauses (open)

**Found by** the quota tester (a model). After 10 minutes of alternating pauses, 15 of 24 irregular feeds with version numbers still had gaps of over 30 s 5 to 7 minutes after they became steady.

**Cause.** Each pause costs up to 8 requests for one update, which raises the [excess](../excess.md) and its measure of a version's lifetime. Requests are then 75 s apart.
The versions between them repay nothing, because a gap in the numbers after an overdue answer is [not trusted](ledger-7-gaps-in-version-numbers.md). The excess therefore falls by 0.7 requests per 75 s at most.
On the core's test network, a feed that has published for 13 s of every 183 s has such gaps for 5 to 11 more minutes, batched or not.

**Failed attempts.** Both shorten the gap after two versions in a row that took one request each, and halve the lifetime with each further one. A feed that has really slowed down then misses more often.

| attempt | effect |
| --- | --- |
| A gap of 15 s for any feed | The throttling ends within 4 minutes, but `TestIrregularProvidersKeepTheAverageInEveryWindow` fails: one feed is 9 requests over, and eight together 4. |
| The longest interval as the gap, only for blind feeds that have one | In the model, 16 such feeds that publish once a minute are 3 requests over together, where they were 34 under. One that slows down to 30 to 60 s is 9 over in place of 8. |

Both were undone, because the limit on cost comes first.

**Test.** `TestBlindFeedIsPromptSoonAfterRepeatedPauses` is expected to fail.
