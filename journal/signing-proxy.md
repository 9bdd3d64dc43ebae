# The signing proxy

## Problem

Ethereum nodes and most JSON APIs sign nothing, so any visitor could put a false balance on every screen. A light client proves a block 14 s late, and voting fails because ids are free.
A stateless signer that only the fetchers call had worked in a prototype, for one instance, one key and no reorg.

## Order without shared state

Two instances share only a key, either can restart, and an attacker can collect records from both.

| option | result |
| --- | --- |
| the block's timestamp as the version | forks and the blocks of one second collide, and the application loses the block number |
| the proxy counts epochs and revisions as a fetcher does | a restarted or second instance counts from zero, and is outranked for good |
| the time at which the instance first saw the content | instance 2's later time for equal content outranks every confirmation of instance 1, so one published record stalls the feed |
| `as_of` alone | an instance whose node is one block behind takes the mesh back |
| **timestamp, number, then `as_of`** | chosen. `as_of` is the record's revision, which orders only different contents, so a confirmation by either instance is the same record, and the next honest fetch always wins a tie of forks |

A reorg to an earlier timestamp is stale until the chain passes the withdrawn block. A source with neither version nor publish time gets the time of each sample as its version, and must therefore be `sampled`.
Letting the caller present its last signed record would have kept such versions stable, but a batch's table has no signatures.
A source with only a version cannot restart its numbering. Ordering by 10-minute buckets of `as_of` would allow that, and would let a lagging instance lower the version at each boundary.

The key is a signer set of a scheme, not a `publicKey`. That gave rotation, the handling of outdated peers and verification in `direct` mode without new code. The signature carries the public key, 32 bytes, so a rotation does not double the checks.
One assumption did not carry over: `Get` ended at an oracle's first answer, which for a proxy returned one of two forks.

## Lagging nodes

Refusing every block behind the highest seen would fail most requests of a fast chain behind a load balancer, and a fresh instance has seen none. The proxy instead signs an earlier `as_of`: the publish time for a block that it knows to be superseded,
and otherwise at most the time at which the next one was due. Simulated with 8 tabs for 10 minutes, feeds are live throughout at 1.06 requests per update (12 s slots, blocks up to 3 s late), 1.13 (2 s) and 1.00 (250 ms, sampled).
Before leases knew that timestamps are slot starts, the first was live for 82% of the time.

## The cap

| option | result |
| --- | --- |
| a token bucket | a flooder takes each token as it appears |
| a fixed limit per address | either too low for one native peer that fetches everything, or no protection |
| fair queues | fair, but an honest burst waits behind the refill: 2 s for 10 requests at 5 a second |
| **a dynamic threshold on an exact window** | chosen: a caller may hold twice what is free. No queue, and the bound is exact. In the test, a caller that starts during a flood of 10 times the cap, from one or three addresses, is never refused |

Its price is that a single caller gets two thirds of the cap.

## Failover

Fetchers change with every version, so a failure that only the mesh's backoff handled would cost a failed round for each peer. The request itself moves on. A hung instance needs a timeout, and a slow provider must not trigger it,
or every request is paid twice: the proxy sends its headers after 500 ms, and the error is in the body. For the same reason a provider's failure has the status 424.
A random first instance was the first design. It spreads load that does not matter, and each instance then misses blocks and pays a check of the chain for the next. Peers now keep the declared order.

## Merging

Measured on real sockets, with anvil, three Chromium tabs, three native peers and a modified peer, on 12 feeds with 2 s blocks, through a reorg, a rotation, each instance stopped for 4 blocks, and one killed:

| a request joins an equal one | upstream requests per update |
| --- | --- |
| for 200 ms, or while that is open | 1.12, 1.16, 1.19, 1.21 and 1.23 |
| also, for up to 2 s, while the contract allows no newer version | 1.07, 1.07 and 1.09 |

The excess came from fallback fetchers, which follow a forging winner or one that waits for a hung instance, by some hundred milliseconds. A whole period would merge more, but would hide a reorg or an early version for that long, and make `fetchDirect` fail on its own age.

## Load

A request costs 0.21 to 0.30 ms of CPU, of which the signature is 13%, system calls 18% and allocation 15%; the rest is mostly `net/http`. No idle machine was available.
At a load average of 30 on 32 cores, two runs at 5,000 requests a second added 0.37 and 0.35 ms at the median, and 3.6 and 8.4 ms at p99. At 60 to 100 the process did not get two cores, and added up to 860 ms.
In seven alternating pairs there, `GOGC=800` used 235 µs per request against 265, so the command raises it, to 400 for the sake of memory. That value was not measured by itself.
