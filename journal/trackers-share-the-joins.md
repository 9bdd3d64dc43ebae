# Trackers share the joins

## Problem

A tab connected to every tracker, so a second one added redundancy and no capacity. A join costs a tracker a TLS handshake and about 14 messages, and one core completes about 1,200 a second. A spike to 150,000 tabs needs 2,250.
The rules for several trackers were also written twice, for the native driver and for WebAssembly.

## Rule

`internal/tracker/group` has them once, without I/O. A newcomer dials the tracker that its id selects, and routers use all. The core still sees one connection.

| danger | rule |
| --- | --- |
| a tracker that has just restarted tells a newcomer that it is alone, and that tab pays | A count of 1 is held back until all trackers have replied or timed out. |
| two founders on different trackers | A router's announce keeps a part of its offers for the sockets that are still dialing, and waits for their counts. |
| a tracker is dead or silent | After a second, the next is dialed and gets the same offers. A second answer to one offer is ignored. |
| a tracker works, but no router reaches it | Each repeated attempt adds a tracker. |

We rejected widening after a fixed time, which needs no knowledge of the role: in an overload every newcomer waits, so it would multiply the load when that is highest.
Widening whenever the count is small would keep small meshes as they were, but it needs a threshold and gains nothing over the first two rules.

## Result

*Measured* on real loopback sockets of an idle 32-core virtual machine, with TLS, one core per tracker and 1,200 routers. Three runs of `BenchmarkJoins`, 5,000 joins each; 3 of the 90,000 joins got no answer in 3 s.

| trackers | every newcomer on all, joins a second | on one |
| --- | --- | --- |
| 1 | 1,275 to 1,307 | 1,132 to 1,326 |
| 2 | 1,552 to 1,606 | 1,822 to 2,277 |
| 4 | 1,420 to 1,501 | 3,506 to 3,996 |

Four give three times one, not four: each also pings all routers, and the runs last only about a second.
A router sees the highest count of one tracker, so it underestimates the waiting tabs by the number of trackers. The simulator has one tracker and does not show the effect of that.
[A whole spike on four trackers](spikes-on-real-sockets.md) held, and showed that an even number of them divided the joins wrongly.
