# open-28: one address could hold all connections of the tracker

**Found by** an earlier review (a model), as a known issue.

**Cause.** The limit per address was off by default, because a reverse proxy or a carrier's NAT puts many peers behind one address. It also counted each IPv6 address by itself,
and no connection that had not become a WebSocket.

**Fix.** The default is a tenth of `--max-connections`, which is 2,000: a carrier's NAT has up to about a thousand subscribers per address, and most tabs leave the tracker within seconds.
A connection from a private address counts for its `X-Forwarded-For`. Connections without a WebSocket have the same limit. The tracker, the relay and the proxy now share `clientaddress`.

**Tests.** `TestOneAddressCannotFillTheTrackerByDefault`, `TestLimitPerAddressCountsTheClientsOfAReverseProxy` and `TestConnectionsWithoutARequestAreLimitedPerAddress`.

**Cost.** A reverse proxy that sets no such header, or connects from a public address, needs `--max-connections-per-address 0`.

**What remains.** The rest of open-28 is the trust in the tracker's clock and count, which the threat model lists.
