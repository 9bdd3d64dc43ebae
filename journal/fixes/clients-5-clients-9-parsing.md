# clients-5, clients-9: one item's text stopped its batch, and polling parsed differently from the mesh

**Found by** the clients tester (a model).

**Symptom.** An item with a Latin-1 byte, or nested over 32 levels, failed every feed of its batch (clients-5). Polling showed a response marked `unchanged` as a value, and disagreed with Go on that byte, on base64 padding and on the index `01` (clients-9).

**Cause.** Go refused the whole body, with an error that did not halve the batch. The two parsers were compared only on the cases of their shared table.

**Fix.** Go replaces invalid UTF-8 in a response as a browser does. A body that is nested too deeply halves its batch. Polling reads `response.unchanged`. Where one parser accepted an input, both now do, so that no working source breaks.

**Tests.** Cases in `testdata/parsing-cases.json`, `TestInvalidUTF8IsReplacedAsInABrowser` and `js/test/unchanged-response.test.ts`.
