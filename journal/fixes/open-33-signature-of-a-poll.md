# open-33: a page did not check the signature of a response that it had requested itself

**Found by** the review of the documents, which stated it.

**How it showed.** In `direct` and `shadow` mode, for a private source and in `fetchDirect`, a source with `trust.publicKey` showed any
response as `live`. A CDN, gateway or mirror in front of the provider could change a value that the mesh and the Go API refuse.

**Cause.** The page's parser ignored `response.signature`, on the assumption that the URL is the provider's.

**Fix.** The parser verifies the statement of each response, item and stream message. A heartbeat is checked against the last verified content.

**Test.** `js/test/signatures.test.ts`.

**Cost.** About 6 KB more to download, and a few milliseconds of the main thread for each signed response that a page requests.

**Not chosen.** The WebAssembly module has the check, but `direct` mode is the way out when that cannot load. WebCrypto has no Ed25519 in
Safari 16.4, or in an insecure context.
