# history-13: a punctual feed took the phase of its delayed siblings

**Found by** the history tester (a model), on real processes.

**Symptom.** Four feeds of a source appeared 3 s after their common slot, beyond the declared jitter, and a fifth at once. The fifth was live up to 6.1 s after its next publication.

**Cause.** Watched feeds with the same slots share what their misses have shown. Only the punctual feed's own arrival could refute that, and its requests were timed by the same bound.

**Fix.** The siblings' bound lengthens a lease or times a request only if it is no later than the slot by the device's calendar, or within the jitter of the feed's own evidence. It still shortens leases.
Using the calendar alone would have taken the shared phase from every device whose clock is fast.

**Test.** `TestDelayedSiblingsDoNotLengthenAPunctualFeedsLease`.

**Cost.** Simulated with 100 tabs and one seed: `mainnet` is 6.4% stale in place of 6.1%, at 1.33 requests per update in place of 1.32. `plain-rpc` is unchanged.

**Limits.** On a device that is slow by the siblings' delay, the calendar agrees with them, and the lease is too long until the feed's own requests have found its phase. Its responses until then are those of a source whose feeds all keep the contract, on a correct device.
With a declared jitter, siblings that exceed it can lengthen the lease by up to that jitter.
