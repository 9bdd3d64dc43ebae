# disks-10: a private feed with `Fetch` stayed `loading` for 20 s after the answer

**Found by** the disks tester (a model), on real processes. **Fixed.**

**Symptom.** After a plain restart, a delayed or resting feed showed 20 s after the provider had returned the stored content.

**Cause.** Only the status `live` ended the hiding of a value of an unknown owner.

**Fix.** A private feed's response with the same version and hash ends it too.

**Test.** `TestResponseThatIsNotLiveConfirmsAHiddenValue`.
