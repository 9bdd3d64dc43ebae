# tab-9: `inspect` returned credentials

**Found by** the browser tester (a model).

**How it showed.** A provider's error repeated the `Authorization` header. `lastRequestError` then had the Basic credentials built from
`user:password@`, and the token that the source's `fetch` had added.

**Cause.** Only the declared strings were redacted, and an inspection copied the message.

**Fix.** Go and TypeScript also redact the decoded and the Basic form of a URL's user information. No list can have a cookie or a token
that `fetch` adds, so an inspection omits everything that a message quotes from a response, and each long word with a digit. That also
keeps out content, which a parser's error can quote.

**Test.** `js/test/inspection.test.ts`: "an inspection does not quote". `testdata/parsing-cases.json`: "an error that repeats the user information".

**Cost.** A support ticket lacks the provider's own words. The state's `error` and the `request` event still have them.
