# open-53: refused responses used up the limit of the known version

**Found by** the independent check (a model), as its finding 7.

**How it showed.** After 15 s of invalid signatures a batched feed had no request for the remaining 558 s of a run on real sockets. One corrupt answer after an outage cost 18 to 61 s.

**Cause.** A response that failed its signature check or the application's `validate` was entered as a failed request, and those count toward the known version's 8. The provider had billed a later one.

**Fix.** A response counts toward the version that it names. The ledger lists it as it lists a version that is held back, so that version has its own limit. From its third answer on, or with under three requests left, the rest are spread over 5 minutes, because the feed may have stopped there.
That holds for single feeds, items and batches whose signers are unknown. A source without `version` names none, and is as before. A stream's messages were already counted one by one.

**Failed attempt.** A first patch changed only the core. It passed in simulation, and would have done nothing on a real peer: both drivers check signatures before the core does, and dropped the version with the response. `FetchResult.Refuse` now keeps it.

**Tests.** `TestRefusedResponsesCountTowardTheVersionsThatTheyName`: after 90 s of refusals the feed is live within 20 s, where it took 22 s to 3.5 minutes. `TestRefusedVersionThatStaysKeepsItsLimitAndALateRequest` and `TestUnknownSignersFailTheRequestAndNotItsItems`.

**Cost.** While responses stay invalid and the versions advance, retries follow the plan's backoff and the feed's balance, and no longer end at 8. A peer of 0.4.0 still counts such a result as a failure.
