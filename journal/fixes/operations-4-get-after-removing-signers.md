# Get after the removal of an oracle's old signers

Id: operations-4. Found by the operations tester (a model), on real processes.

After the two documented steps of a rotation, `Get` failed for a version that had been saved 8 s earlier. Its holders still returned their own copy, although its key was no longer trusted.

The second half was a bug: a caller took its own record without verifying it again, so it would also have returned a forgery under a leaked key. It now verifies it. Test: `TestHolderDoesNotReturnItsOwnRecordOfRemovedSigners`.

The first half has no fix in the protocol. Removing a set is the only remedy for a leaked key, and whoever has that key can sign any time. A caller that accepted a removed set for earlier times
would return forged content, and one that has started since does not know the set. So the procedure was wrong: it now keeps the old set for the retention, unless its key has leaked.
The tester's script removes the set at once, and therefore still fails.

`TestSavedVersionIsRetrievedAfterItsSignersAreRemoved` is expected to fail for the first half.
