# A watcher of a signed feed extended a lease that rested on a publish time

**Found by** the retrieval fixer (a model), after the fix of sweep-1: 3 of 5 seeds of signed long polls with short visits had marks up to 1.6 s late.

**Cause.** A timed claim leaves the conversion of its bound to each watcher. For a signed record without usable times, `Watch` replaced that bound with the later one of the longest interval. Cached responses had the same path.

**Fix.** The lower of the two counts.

**Test.** `TestWatcherOfASignedFeedEndsATimedLeaseByThePublishTime`. The five seeds have no late mark.

**Cost.** None.
