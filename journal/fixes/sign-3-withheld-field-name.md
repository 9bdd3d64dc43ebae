# sign-3: the proxy withheld every result with one long word of a request's constant

**Found by** the tester of the proxy's fixes (a model). The fix of server-6 had caused it.

**How it showed.** With `?include=marketCapitalization,volume24h`, or a header that named the host `cryptocurrency-markets...`, no result was signed.

**Cause.** The longest run of letters and digits of each constant counted as a credential, also if it was a plain word.

**Fix.** For a constant that only may be a credential, that run needs a digit or the signs of base64, and a whole name of a member in the result does not count. Declared and named credentials are matched as before.

**Test.** `TestWordOrFieldNameOfARequestIsNotWithheld`.

**Cost.** A key that is neither in `secrets` nor named as one passes if the provider repeats it only as a member's name.
