# clients-6: a rejected version erased the stored value

**Found by** the clients tester (a model).

**How it showed.** After a peer's version had failed `parse` or `Validate`, a reload or restart had no value.

**Cause.** The Worker stored each record unless the source had `validate` or `verify`, and a native peer stored it before any check.

**Fix.** The Worker stores only for a source with no function that can reject. A native peer runs the subscribers' functions on a peer's
value first, and stores it only if one accepts it.

**Test.** "the Worker stores no record that parse may reject" in `js/test/version-floor.test.ts`, and
`TestInvalidValueOfAPeerDoesNotReplaceTheStoredOne`.

**Cost.** With `parse` or `decode` the main thread does the write. Go parses each value from a peer once more, before the write.

**Rejected options and wrong guesses.** Storing the previous valid value beside the new one doubles each write, and can restore a version
below one that was shown.

The first fix only kept the row. The tester's case still failed, because the core withholds an old restored value until the mesh has answered,
and that answer was the invalid version. A subscription whose first record is invalid now starts with the stored one.
