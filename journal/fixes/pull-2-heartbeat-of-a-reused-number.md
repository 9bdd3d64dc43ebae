# A heartbeat kept a replaced content live

Id: pull-2, found on real peers by the retrieval tester (a model). Release 0.4.0 has it too.

**How it showed.** A long-polled source without `hasReorgs` published other content under its current number, and went on sending heartbeats with that number and the new publish time. 46 of 180 calls of `get` returned the replaced content.

**Cause.** An unchanged answer confirmed the known content whenever the versions were equal, which renewed its lease.

**Fix.** A long poll's heartbeat with a later publish time confirms nothing. It puts the version in doubt, so the next request asks for the current content. The same run now has 0 of 180.

**Cost.** A provider whose heartbeats put their own time in the field of the publish time causes such a request for each, as far as the ledger allows.

**Limit.** If the heartbeats have no publish time, they are the same bytes as those of a version that rests, and the replaced content stays live.

**Test.** `fetch.TestHeartbeatWithALaterPublishTimeConfirmsNoContent`.
