# server-8: the relay reached any UDP port of its host at a second public address

**Found by** the servers tester (a model).

**How it showed.** On a host with a floating address, a relayed packet reached a local service at the address that was not `--turn-address`, and so passed the uplink's firewall.

**Cause.** `isAllowedDestination` took only `--turn-address` for the host's own.

**Fix.** It asks the system for the addresses of all interfaces, at most once a second, because a floating address can come at any time. Their networks' broadcast addresses count too: Go enables broadcasts on every UDP socket, and the host delivers them to itself.

**Options.** Binding to the destination to test it fails with `ip_nonlocal_bind`, which hosts with floating addresses often set.

**Test.** `TestEveryAddressOfTheHostIsReachedOnlyAtRelayedPorts`.

**What remains.** An address is unknown for up to 1 s after it is added. A network that is routed to the host without an interface address is not seen.
