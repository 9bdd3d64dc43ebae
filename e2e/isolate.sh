#!/bin/sh
# Usage: isolate.sh COMMAND [ARGUMENT...]
#
# Runs COMMAND in a new network namespace, so that no test traffic can leave the
# machine. Without root it uses a user namespace. Where neither is possible (macOS,
# no iproute2, user namespaces disabled) it runs COMMAND on the host's network.
set -eu
PATH="$PATH:/usr/sbin:/sbin"

# Chromium gathers ICE candidates only with a non-loopback interface and a default
# route. Both ends of the veth pair stay in the namespace.
configure_network='
  ip link set lo up &&
  ip link add name mesh0 type veth peer name mesh1 &&
  ip address add 10.213.0.1/24 dev mesh0 &&
  ip link set mesh0 up && ip link set mesh1 up &&
  ip route add default dev mesh0'

if [ -n "${FETCHMESH_ISOLATED:-}" ]; then
  exec "$@"
fi
for flags in '--net' '--net --user --map-root-user'; do
  if unshare $flags sh -c "$configure_network" 2>/dev/null; then
    export FETCHMESH_ISOLATED=1
    exec unshare $flags sh -c "$configure_network"' && exec "$@"' sh "$@"
  fi
done
echo "isolate.sh: cannot create a network namespace; using the host's network" >&2
exec "$@"
