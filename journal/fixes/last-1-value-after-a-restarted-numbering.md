# last-1: `get` without a hash returned a value for a version with two saved contents

**Found by** the independent check (a model), in one run of 12 real peers.

**How it showed.** After the provider had restarted its numbering, 8 of 215 calls returned the new content of a reused version, although the earlier one was saved. In 6 calls the caller had displayed both.
Two other calls got an error for versions from before the restart, which is right: the caller's sequence had ended.

**Cause.** A watcher's sequence excluded only later contents of a number. It started anew after a restart, and the call ended before a holder had named the earlier content.

**Fix.** A watcher keeps the highest number that it had displayed before a restart, and no call up to that number returns a value. If it sees a later epoch without having seen the end of the earlier one, none does.

**Test.** `TestWatcherThatHasShownAReplacementReturnsNoValueForItsNumber`.

**Cost.** Those calls end in the error that lists the contents, also if there is only one.

**What remains.** A watcher that subscribes after the restart learns of it only from the epoch, which a signed record lacks, or from a holder's answer. Its value is then the provider's latest content of that number.
To exclude an earlier one it would need the answer of every holder, which [no call can have](../../docs/protocol.md#retrieval).
