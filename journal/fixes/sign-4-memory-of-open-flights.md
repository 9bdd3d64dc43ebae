# sign-4: 250 small, allowed requests took 5.6 GiB of the proxy's memory

**Found by** the tester of the proxy's fixes (a model).

**How it showed.** Each of 250 feeds selected one element of a response of 1.6 MB, and one address requested them all at once.

**Cause.** Only the cap per minute limited the open requests to the provider, and each read its whole body and parsed it into a tree of 22 MiB.

**Fix.** Bodies of over 64 KiB take turns: a source reads 16 MiB and parses 4 MiB at once. A waiting HTTP/2 stream buffers 256 KiB.

**Tests.** `TestLargeResponsesOfAProviderAreReadInTurn` and `TestPlainTransportReadsWithinTheBudget`.

**Cost.** A source has at most 8 large responses of unknown length in transfer, and a burst that needs over 10 s fails.

**Failed attempt.** Wrapping only the body that the transport returns left a peak of 2.2 GiB: the transport without TLS has read it by then.
