# Concurrent calls of Get took quadratic time

Id: storage-10. Found by the storage tester (a model), on real processes.

250 concurrent calls for versions of 200 KiB used 39 s of CPU, and up to 28 of them failed with `ErrNotFound`. `handleGot` copied, hashed and verified each answer once per pending call of the feed, before it compared the version.

An answer now names its version, and is verified once, only if a call waits for that version. `TestConcurrentGetsVerifyEachAnswerOnce` counts 100 verifications for 100 calls; it counted 5,050. The fix has no cost.
