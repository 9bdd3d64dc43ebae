# operations-11a: `doctor` refused the output of `exportConfig`

**Found by** the operations tester (a model).

**How it showed.** 500 feeds of a source with `allowedValues` gave a file over 4 MiB.

**Cause.** Each feed repeated its whole source document.

**Fix.** The feeds of a key's first document name it by that key.

**Test.** "the export of 2,000 feeds has their source once" in `e2e/doctor.test.ts`.

**Cost.** None. Ethereum feeds each have their own document, and stay inline.
