# A cluster test failed when another test took its port

**Found by** a CI run: `TestRestartedHostReloadsItsTabs` could not bind its time server's UDP port.

**Cause.** The test asked the kernel for a free TCP port, closed it, and later bound that number for UDP too. It was an ephemeral port, which a WebRTC socket of a parallel test had or got. The swarm's tests had the same gap between choosing and binding.

**Fix.** Both take their ports from a range of their own below the ephemeral ones, checked for TCP and UDP. No limit, timing, workload or seed changed.

**A second failure.** On an overloaded machine `TestVersionRegressionAcrossARestartIsReported` once got no time reply from its first host, whose error the test had not printed. The likely cause is the check itself: it bound the port,
and a tab process that a parallel test was starting kept that socket until its `exec`. The check now dials the port. We did not reproduce the failure.
