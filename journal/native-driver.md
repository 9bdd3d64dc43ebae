# The native driver

## Status is read, not queued

A channel of updates is the usual Go API, but a "live" item can wait in it while its lease runs out, and after SIGCONT a consumer
can run before the timer that would mark the feed stale. So a subscription has no queue. Each read takes the peer's mutex, checks for sleep,
runs the timers that are due, and only then returns the state. That is also why the driver is a mutex and not an event loop: a
reader can bring the peer up to date itself, and a packet needs no copy and no goroutine switch. A slow consumer skips versions; `Get` retrieves them.

## Storing before display

A version must be on disk before it is shown, or a crash could show an older one afterwards. Options:

| option | outcome |
| --- | --- |
| sync inside `Host.Display` | a slow disk stops relaying for the whole subtree |
| one file per feed, by rename | two syncs per update per feed |
| an own log with checksums | one sync per batch, but needs compaction and recovery code |
| bbolt, all pending feeds in one transaction (chosen) | two syncs per batch, with locking and crash safety from a library |

These were compared by reasoning, not measured. While a write is pending, the core's status describes a version that the consumer
cannot see yet. Passing it on would show the previous version as live for as long as the disk hangs, and marking the feed stale would
flap on every update. So the previous version keeps its own lease, from `Peer.GetStaleTime`. Tests cover a blocked disk, a
failing disk, SIGSTOP and SIGKILL. Real power loss is not tested: it rests on bbolt, and on creating the file under a temporary name.

## One socket per link

pion's UDP multiplexer would save descriptors, but it routes by remote address, so the two links of peers that dial each other
at once would share one entry. With a socket per link both open, and the core closes one.

## Descriptions

An SDP offer has 586 to 716 B, and travels through the mesh for every link. Stripping lines leaves 374 B and still passes a peer's
text to the SDP parser. The binary description has the fingerprint, the ICE credentials and the UDP candidates, 103 B for pion with
one IPv4 address, and is expanded into a fixed template.

## Several trackers

Each offer goes to one tracker, since it can be answered only once. The reported count is the highest, after waiting up to a second
for all replies: a tracker that has just restarted answers "1", which would tell the peer that it is alone and may pay.

## Cost

Five `fetchmesh peer` processes with state directories, on real loopback sockets of a shared host, feeds every 3 s, open
election, one 30 s run each. The delay is from the first process printing a version to each process printing it, sync included.

| feeds | delay p50 / p99 | CPU per process | peak memory |
| --- | --- | --- | --- |
| 1 of 600 B | 5 / 18 ms | 1% | 25 MiB |
| 200 of 600 B | 4 / 22 ms | 35 to 44% | 43 MiB |
| 2 of 200 KB | 57 / 822 ms | 4 to 7% | 46 MiB |

With 200 feeds, system calls take 22% of the profile, the scheduler 19%, the database 10%, and the driver's pass over all
subscriptions after every event 13%. That pass stays, because it cannot miss a change of lease; with thousands of feeds the core
should report lease changes instead. Parsing a response takes 58 µs at 485 B, 1.4 ms at 47 KB and 139 ms at 1.9 MB.
