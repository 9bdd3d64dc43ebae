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

## Review

A second reading against the requirements found these. The first four have a test that failed before its fix.

| defect | fix |
| --- | --- |
| An HTTP response behind the known version was signed as current, if another batch had returned a newer one while it was open | compare with the version known at the request's start, as for blocks |
| A caller that joined a flooding caller's request got its throttle, when the cap refused that one's redirect or check | such a result is not merged |
| An oracle with a declared `Accept-Encoding` was passed on as gzip bytes, unsearched for secrets | pass on the decoded body |
| A source with an `owner` was served to anyone | refuse it at the start |
| A body with 60,000 parameters took 8.7 s of CPU, and one with 300,000 addresses 168 MB, outside the cap | count the values before parsing, and look up only the declared parameters: 1 ms |

**A forging fetcher and a missed slot.** In `e2e/proxy.test.ts` a reorg takes the place of a block. In about half of the runs of that phase, one or two of the 12 feeds then made no progress for 12 to 20 s, and in one whole run for over 60 s, which fails the test.
The honest members' ledgers allowed a request, but their plans' due times were 13 and 25 s after the last answer: three unchanged answers and the modified peer's rejected requests had used most of the version's 8, and `Plan.backOff` spreads the rest over 10 minutes.
Ignoring a member's announcements after its first invalid result did not help (3 of 5 runs stalled). `backOff` goes to the next slot only for long periods and with three requests left; changing that affects every feed, and was not tried.
The cause was that a rejected result left its request open, so that it counted as a lost one. **An invalid result now settles its request as failed.** On the core's test network, with 7 tabs and 300 seeds,
the feed was stale for over 6 s in 36 runs before, at worst for the whole 65 s observed, and in 3 after, at worst for 12 s. A fetcher that withholds its results still uses up the count.

## Load

The target is 5,000 requests a second on two cores, adding under 2 ms at p99. **It is missed.** All figures are from real sockets on an idle virtual machine with 32 AMD EPYC cores, for HTTP/1.1 at that rate, in three alternating runs.

**The floor.** A signature takes 21 µs, and the two reads and two writes about 40 µs. A relay of 50 lines that does only that, with no HTTP or JSON parser, still used 147 to 155 µs per request, and added 0.14 ms at the median and 0.5, 0.6 and 162 ms at p99.
The difference is probably the cost of waking and parking threads in a virtual machine, since the proxy's own CPU time per request rises from 295 to 450 µs at half the rate. So the proxy is at twice the measured floor, not five times.

| design | CPU per request, µs | added p99, ms | kept |
| --- | --- | --- | --- |
| a goroutine per flight, `GOGC=400` | 291, 298, 301 | 5.3, 9.0, 9.4 | |
| the first caller runs the flight | 270, 275, 302 | 2.7, 3.0, 20 | yes: it is no more code, though the ranges overlap |
| and a queue in place of a timer per flight (9d766b7) | 282, 290, 309 | 2.3, 5.4, 10 | no |
| the same after a warm-up of 5 s, not 1 s, as in the following rows | 284, 295, 305 | 3.2, 6.4, 7.7 | |
| and a minimum heap of 256 MB (78a3569) | 289, 290, 293 | 5.4, 8.1, 15 | no |
| and `fasthttp` as the client | 270, 272, 279 | 2.2, 3.0, 6.1 | no |
| and `fasthttp` as the server too | 244, 247, 249 | 1.7, 2.8, 3.2 | no |

The two `fasthttp` rows are prototypes of 60 lines that were not committed. Even they miss the target, and that library has no HTTP/2, so the proxy would need both stacks.

**What seemed to stand in the way** was the collector's cycle. A request allocates 15 KB, spread over more than 40 sites, about half of them in `net/http`. `GODEBUG=gctrace=1` shows a live heap of 27 to 41 MB with 3 MB of stacks, and cycles of 14 to 44 ms.
Most of that heap is probably the connections that bursts have opened, each with its buffers and goroutines. The requests already take 1.5 of the two cores, so each cycle leaves a backlog, and more than 1% of the requests meet one even at a cycle every 4 s.

Wrong guesses:

- **A minimum heap would suffice.** It made cycles rarer, and no shorter. Without a collector the added p99 was 2.1 ms, so no setting reaches the target with a margin. One run each with `gcshrinkstackoff=1` and `gcstoptheworld=1` gave 8.7 ms.
- **HTTP/2 would share system calls.** It cost 420 to 770 µs per request, and 1 ms at the median. In two of three runs of the final code requests failed, in one visibly because the provider ran out of file descriptors: `http.Transport` dials for each request that finds no free stream. The proxy now keeps at most 1,024 connections to a provider. That protects the provider, and gains no time: 4.5 to 8.4 ms against 4.0 to 5.6 over HTTP/1.1.
- **One instance per core would avoid the wake-ups between threads.** With `GOMAXPROCS=1` and 2,500 requests a second it used 326 to 340 µs per request and added 3.3, 3.9 and 185 ms. At 5,000 it was saturated, at 218 to 226 µs, which is the cost without idle time.
- **Caching resolved feeds** was not built: parsing a request is 3 to 7% of the profile, and a cache would add to the live heap.

**A second attempt: fewer cycles.** Growing three buffers once removes about a tenth of the allocated bytes by the heap profile, and gained nothing measurable (5.2, 7.0 and 9.7 ms, against 6.1, 8.4 and 11.5).
A list of the slow requests, beside `gctrace`, then showed two causes:

| setting | cycles | requests over 2.8 ms per cycle | added p99, ms |
| --- | --- | --- | --- |
| `GOGC=400`, the default | one in 1.2 s, of 10 to 28 ms | about 190, or 3% of all | 5.2 to 9.7 |
| `GOGC=off GOMEMLIMIT=350MiB` | one in 4 s | | 3.1, 4.5 and 7.1 |
| `GOGC=off GOMEMLIMIT=1GiB` | one in 11 s | about 600 | 8.2 to 16 |
| `GOGC=3000`, about 900 MB | one in 11 s | 345 | 2.6, one run |

A rarer cycle delays more requests, so a larger heap does not reach the target. Between cycles there is also a stall of 4 to 9 ms about once a second, which delays 0.5% of the requests. Its cause is not known, and may be in the load generator.

### A third attempt: the threads and the kernel

The added p99 fell from 4.7, 8.2 and 10.9 ms to **2.4, 2.4 and 2.8 ms**, in alternating runs of the unchanged benchmark. Pinned to two CPUs that the load generator leaves free, it fell from 20 to 25 ms to 2.4 to 3.4.
Three runs with a warm-up of 8 s and 6 rounds gave 1.6 to 1.7 ms, which the full ones did not confirm. The collector was only one of three causes, which execution traces and `perf sched` showed:

| cause | evidence | change | added p99 in those shorter runs, ms |
| --- | --- | --- | --- |
| | | fewer allocations in the proxy's own code (6e518010) | 3.0, 8.3 and 9.2: no gain by itself |
| The kernel wakes a thread on its waker's CPU, where it waits for the tick of 4 ms. `http.Transport` passes a request among three goroutines, and each pass can wake a thread. | Gaps of 4 ms in running goroutines, far from any cycle; 570 waits of over 1 ms behind the proxy's own thread in 4 s, pinned | A request without TLS runs on its caller's goroutine (22b4cfa5). | 2.3, 3.1 and 119; pinned 1.0 to 1.7 |
| Linux blocks every accept and dial for an RCU grace period when the descriptor table doubles. A burst that crosses 256 connections so grows to many more, which every later cycle scans. | 14 to 28 ms per doubling in a loop of `dup`; the live heap stepped from 5 to 26 MB, and a mark from 3 to 27 ms | The command grows the table at its start (e3268330). | 1.9, 2.3 and 3.3; pinned 1.3 to 7.7. The live heap stays at 7 to 14 MB, and no later run had a stall of over 100 ms |
| A timer per flight wakes a thread. | | the queue of 9d766b7 again (020c5f61) | 1.6, 1.6 and 1.7; pinned 1.0 to 5.2. The ranges nearly overlap |

The cost is about 250 lines for a connection pool around `Request.Write` and `ReadResponse`, which a test compares with `http.Transport`. A provider with TLS does not use it, so HTTP/2 gains little, and was not measured again.
`fasthttp` was not taken: it notices a closed idle connection only by a failed request, which the proxy must not repeat.

**What remains.** By the profile of an Intel machine a request takes about 160 µs: the signature 34, system calls 32, the rest of the server in `net/http` about 35, the client 20, and parsing 22. So one core barely carries the load, and it has to in two cases:

- A cycle comes every 0.5 s. It marks on both threads for 2 to 3 ms, and then the sweeper keeps one for 1 ms per 10 MB, because it yields without polling the network. That delays about 1% of the requests.
- When pinned, a thread is without its CPU for 6 to 19% of the time. Probably the kernel does not count a halted virtual CPU as idle.

Failed: `GOGC=1000` gave 1.8 to 2.6 ms, and 2500 gave 2.0 to 4.5, because the sweep grows with the heap. `GOMAXPROCS=3` on two CPUs gave the old code 1.8 to 6.2 ms against 10 to 25, but takes a third core where the process is not pinned.
Fewer cycles in the load generator lowered the old code's 8 to 10 ms to 3 to 6.5, and the new code's not at all; the benchmark keeps its default. The next step would be an HTTP server that does not allocate, on a public port, which the intended 330 requests a second do not justify.
