# Canceled calls of Get blocked later ones, and Updates ignored cancellation

Ids: storage-9, history-6. Found by the storage tester and the history tester (both models), on real processes.

After 256 calls of `Get` whose contexts had expired, a call for a saved version failed at once for up to 30 s, with the limit of pending gets. The native driver returned to its caller and left the call in the core,
which counted and retried it. The driver now calls `Peer.CancelGet`. The browser's `get` takes no signal, so it has no such case.

A consumer of `Updates` that was slower than its feed never saw its context end: `Next` always found a new state before it looked at the context. It now looks first, and keeps the state for the next call.

Tests: `TestCanceledGetReleasesItsSlot` and `TestNextReportsCancellationBeforeANewState`. The fix has no cost.
