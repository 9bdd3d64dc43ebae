# A browser test waited a minute for coturn

Found by a run of all tests, in which coturn never reported that it had started.

**Cause.** The harness chose a port that was free for TCP, and coturn listens on UDP, where the browsers of other tests hold hundreds of ports. The failed run kept no output of coturn.
With its UDP port occupied on purpose, coturn retries and never prints the awaited line, which matches.

**Fix.** The harness chooses the port with a UDP socket. No limit or step of the test changed.

**Test.** None of its own: the tests of `connectivity.test.ts` use the harness.
