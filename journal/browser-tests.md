# Testing in real browsers

**Problem.** The simulator runs the same core, but cannot show what browsers do: throttling, the back-forward cache, the connection limit, ICE, CORS. These tests
must be able to fail for the reason in their name, and must run on 2 cores.

## Choices

| question | chosen | alternatives |
| --- | --- | --- |
| driver | puppeteer-core | Playwright needs its own patched Firefox; Puppeteer drives the system's. Playwright was not tried. |
| network | a namespace with one veth pair and a default route; a user namespace without root | Loopback alone needs a Chromium flag and a microphone permission, which users do not have. |
| who paid | a reverse proxy that reads a peer's name from the URL | Peers' own `fetched` events would check the product against itself. |
| a winner's crash | the proxy withholds a paid response, then the peer's process gets SIGKILL | Killing the last winner hits a peer that has already announced. |
| offline, slow uplink | DevTools network emulation, which also applies to WebRTC when it is set before the connections exist | Taking the interface down would cut every peer in the namespace. |
| traffic capture | wrappers around `RTCDataChannel` in the page and the Worker, with the public content as a positive control | A packet capture sees only DTLS, so it would always pass. |
| STUN | host candidates removed from each remote description | A real NAT needs nested namespaces and netfilter. It remains untested. |
| another wire protocol | a second WebAssembly build with `go build -overlay` | Two copies of one build would test nothing. |

## Figures

Real sockets on one shared machine, no added latency. Requests per update in the baseline test (10 peers, 2 feeds, about 16 updates):

| election | mock | anvil |
| --- | --- | --- |
| open, 0.7 winners, 2 s step (3 runs) | 0.71 to 0.83, because versions were skipped | 0.88 to 1.29 |
| open, 1 winner, 0.5 s step (3 runs) | 1.38 to 1.69 | 1.13 to 1.63 |
| shortlist (3 runs) | 1.00 to 1.19 | 1.00 to 1.25 |

- 622 connections in 121 joins took 75 s, which the creation limit of 80 in 10 s sets. The page still joined afterwards.
- Under a 429 without CORS headers, 4 tabs sent 4 requests in 12 s; polling alone they would send 24.
- Four copies of 250 KB over a 1 Mbps uplink took 10 to 20 s in four runs, against a floor of 8 s.
- All files, three at a time and pinned to 2 cores, took 168 s.

## What the tests found

- **Duplicate winners silenced a healthy feed.** In a cold start the open election chose 7 to 11 winners at once. Their responses counted as evidence of a feed that had
  stopped changing, and it backed off for up to 240 s. Our first guess was anvil's timestamp of 1 in an `eth_call` on block 0, which showed in the same failure; peers
  recovered from that timestamp when it was tried alone. The first fix left a narrower case, which only the demo's 12 feeds hit, in two of three starts.
- **A release with another wire protocol never got a value.** Its first tabs shared a tracker swarm with the old mesh, could not link to it, counted as a small island, and
  did not pay. The swarm's info hash now covers the protocol version.

## Review of the traffic capture's positive control

The old control was wrong, and its replacement is as strict. It required one fixed version in a packet that a tab sent, but a native root that fetches a version sends it
to both tabs, and neither forwards it. In one run with four feeds, no tab sent any of the 15 versions that the native peer fetched as the root, and a tab sent each of the
other 52. With three peers that is an expected failure rate of 1 in 9. The test now applies the same assertion to successive versions for up to 60 s, and searches
everything captured until then for the same secrets. It passed unmodified and failed under each of three mutations (one run each): no capture of sent packets, no capture
of received packets, and the private source made public ("the traffic contains privateKey"; the earlier assertion on `origin` was removed to reach that check).

## A chain with late blocks and a lagging node

`chain.test.ts` for 600 s on real sockets, on a loaded machine, at commit 9a96a66: 4 tabs and 3 native peers, blocks 1.5 to 3.5 s late, one skipped slot, and each answer
one block behind with a probability of 10%. Each row has the block feed and the balance feed. No peer of the mesh showed a wrong value, or an outdated one as live.

| seed | requests for 49 blocks | least live time of a peer | delay, median | delay, longest |
| --- | --- | --- | --- | --- |
| 1 | 61, 61 | 92.0%, 90.4% | 1.2 s, 1.8 s | 8.9 s, 4.6 s |
| 2 | 57, 63 | 93.9%, 86.4% | 2.4 s, 2.1 s | 5.0 s, 13.5 s |
| 3 | 64 (over 1.3 per block), 63 | 90.2%, 90.6% | 1.1 s, 1.7 s | 3.0 s, 8.4 s |

Six feeds are too few to show a rare fault. The same chain, simulated with 7 tabs for 100 seeds of 10 minutes:

| answers that lag | runs with an outdated live value | requests per block, median and worst | runs over 1.3 |
| --- | --- | --- | --- |
| none | 0 | 1.22, 1.29 | 0 |
| 2% | 1 | 1.22, 1.31 | 4 |
| 10% | 11 | 1.27, 1.43 | 20 |
| 10%, a new lease ending by the calendar | 9, none in the first minute | 1.27, 1.43 | 22 |

The cause of the rest is open. Each lagging answer looks like a late block and moves the due time about 0.5 s later, up to 10 s into the slot, and the lease follows it.
Without a provider clock nothing pulls it back quickly.

A tab in `direct` mode relies on each answer until it has seen one lag, and was up to 2.7 s beyond the freshness bound before that. Its first answer, when that was one block behind, was
live 10.7 s too long, until a response that is overdue by the wall clock needed a second one.
