# server-9: one TURN client grew the tracker's memory without limit

**Found by** the servers tester (a model).

**How it showed.** 20,000 CreatePermission requests on one allocation raised the tracker to over 1 GiB.

**Cause.** Each permission has an entry and a timer for 5 minutes, and no quota counted them. Channels had the same fault, up to 16,384 of them.

**Fix.** `clientGrants` mirrors both from the TURN library's events, and a client socket with 128 gets no more. The library does not say whether a request creates or refreshes one, so a client at the limit cannot refresh either. A link needs two for each candidate of the other side.

**Test.** `TestPermissionsAndChannelsOfAnAllocationAreBounded`.
