# tab-14: a streamed feed that kept changing stopped after a few reloads

**Found by** the tab tester (a model).

**How it showed.** From the fifth load on the feed stayed `loading` without a reason, at 0.3 to 0.6 requests per update.

**Cause.** A new peer restored the group's spending, but had no credit for the versions since then.

**Fix.** The time since the ledger was written counts as a gap without a connection, for the feeds whose version was stored. The holder writes the ledger at growing intervals, so that the gap has few versions that it has paid for. A refusal shows as `request_capped`.

**Test.** `TestReloadsDoNotStopAStreamThatKeepsChanging`, which also checks the bill, and `TestStreamWhoseRestartsHaveUsedUpItsRequestsSaysWhyItHasNoValue`.

**Cost.** A few dozen writes per connection, most in its first minute.
