# bill-2: a few redirects stopped a healthy feed for minutes

**Found by** the bill tester (a model), in the fix of field-11.

**Symptom.** A feed that publishes every 2 to 12 s, but declares a longest interval of 10 minutes, made no request for 10 minutes after its sixth redirect.

**Cause.** Each hop was charged the contract's longest interval, so that the delay could not lengthen the measured mean and thereby itself.

**Fix.** A hop costs the mean interval, up to the longest one or 2 minutes. A feed whose every request is redirected still slows toward that bound.

**Test.** `TestRedirectsDelayAFeedByItsMeanIntervalAndNotItsLongest`.
