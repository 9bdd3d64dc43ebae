# history-13: a punctual feed took the phase of its delayed siblings

**Found by** the history tester (a model), on real processes.

**Symptom.** Four feeds of a source appeared 3 s after their common slot, beyond the declared jitter, and a fifth at once. The fifth was live up to 6.1 s after its next publication.

**Cause.** Watched feeds with the same slots share what their misses have shown. Only the punctual feed's own arrival could refute that, and its requests were timed by the same bound.

**Fix.** The siblings' bound lengthens a lease or times a request only if it is no later than the slot by the device's calendar, or within the jitter of the feed's own evidence. It still shortens leases.
Using the calendar alone would have taken the shared phase from every device whose clock is fast.

**Test.** `TestDelayedSiblingsDoNotLengthenAPunctualFeedsLease`.

**Cost.** Simulated with 100 tabs and one seed: `mainnet` is 6.4% stale in place of 6.1%, at 1.33 requests per update in place of 1.32. `plain-rpc` is unchanged.
On real peers with a slow clock, the tester of the fix (a model) saw siblings that appear 4.5 s late live 27 to 69% of the time, in place of 83 to 99%.

## Slow devices

**Cause.** A calendar that is slow by the siblings' delay or more agreed with their bound, however slow it was.

**Fix** (`isCalendarSlow`). The calendar corroborates nothing once versions of two feeds have arrived before it reached their publish times. Such a device relies on the feed's own evidence, as a fast one does.

**Test.** `TestDelayedSiblingsDoNotLengthenALeaseOnASlowDevice`, with clocks that are 4 s, 10 s and a minute slow.

**Cost.** Simulated with 100 tabs and one seed: `mainnet` is 5.97% stale in place of 5.92%, at 1.26 requests per update in place of 1.27. `plain-rpc` is unchanged.

**What remains.** With siblings that are 3 s late, the mark was still late on devices that are 2.5 to 3.6 s slow, and not on those that are 2 s or 4 s slow.
Take a device that is 3 s slow beside such siblings, and a correct device beside a source whose feeds are all punctual. Until the feed's own request comes early, both get the same responses at the same readings of their clocks.
A rule can therefore only stop sharing the phase on correct devices too, which would leave their healthy feeds stale. `TestDelayedSiblingsDoNotLengthenALeaseOnADeviceThatIsSlowByTheirDelay` is expected to fail.
With a declared jitter, siblings that exceed it can lengthen the lease by up to that jitter.
