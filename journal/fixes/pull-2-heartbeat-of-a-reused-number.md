# A heartbeat kept a replaced content live

Id: pull-2, found on real peers by the retrieval tester (a model). Release 0.4.0 has it too.

**How it showed.** A long-polled source without `hasReorgs` published other content under its current number, and went on sending heartbeats with that number and the new publish time. 46 of 180 calls of `get` returned the replaced content.

**Cause.** An unchanged answer confirmed the known content whenever the versions were equal, which renewed its lease.

**Fix.** A long poll's heartbeat with a later publish time confirms nothing. It puts the version in doubt, so the next request asks for the current content. The same run now has 0 of 180.

**Cost.** A provider whose heartbeats put their own time in the field of the publish time causes such a request for each, as far as the ledger allows.

**Heartbeats without a publish time.** They are the same bytes as those of a version that rests. A watcher cannot tell which kind has renewed its lease, so `get` without a hash no longer returns a value on the strength
of a long poll's lease: not for the current version, and for an earlier one only if publish times exclude a publication in between. It ends in the error that lists the contents.

The replaced content still stays live (`reused-number`), and no rule can prevent that and keep the other promises. A peer gets the same inputs from a provider that rests, so it must act alike for both:

| rule | result for a provider that rests |
| --- | --- |
| such a heartbeat confirms nothing | its feeds are stale from 5 s after each version, although heartbeats are the documented way to keep them live |
| request the content without `after` within each 5 s | 120 requests for a version in 10 minutes, where the limit is 8 |

**Tests.** `TestHeartbeatWithALaterPublishTimeConfirmsNoContent` and `TestGetReturnsNoValueThatOnlyALongPollConfirms`. `TestContentThatALongPollHasReplacedUnderItsNumberIsNotLive` is expected to fail.
