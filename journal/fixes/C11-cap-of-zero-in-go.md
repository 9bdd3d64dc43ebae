# C11: a Go source with `MaxRequestsPerMinute: 0` had no cap

**Found by** the comparison of the documents with the code.

**How it showed.** Zero forbade every request in JSON, in TypeScript and in `Options`, and lifted the cap in the three source types of Go.

**Cause.** The field was a `float64`, whose zero cannot be told from an unset value.

**Fix.** It is a `*float64`, as in `Options`.

**Test.** `TestSourceCapOfZeroIsTheSameInGoAndInADocument`.

**Cost.** A program that sets the field needs `new(30.0)` in place of `30`.

**Not chosen.** The type `any` would keep such programs compiling, and silently stop all requests of one that passes 0 for no cap.
