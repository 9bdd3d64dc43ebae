# operator-11: credentials reached the logs and the output of `peer` and `doctor`

**Found by** the operator tester (a model).

**Symptom.** A provider's `Invalid API key: KEY` was printed as it came. A password with a slash appeared in Go's `invalid port` error.

**Cause.** Only the URL was removed from errors.

**Fix.** The source's secrets, header values, user information and long URL tokens are replaced in a provider's error text before it is shortened, in Go and in polling, and in a native HTTP client's errors. A URL whose port is not a number is refused at declaration.

**Tests.** Five cases in `testdata/parsing-cases.json`.
