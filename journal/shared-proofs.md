# Proofs that the feeds of a batch share

## Problem

One Pyth Pro signature covers a whole response, so each of its n records carries 116 + 36 n bytes of proof. With 8 native peers on uplinks of 1 Mbit/s and 100 feeds,
51 to 64% of the fetched versions were saved, and the feeds were live for 57 to 60% of the time. An unsigned source had 100% of both.

## Bound

An uplink sends 250 KB in a period of 2 s. A record has about 155 bytes besides its proof, its message about 110, and each packet 82.

| feeds in a request | one copy | the fetcher's n copies | copies per period, for a root or relay | feeds whose 337 retained versions fit into a holder's 96 MiB |
| --- | --- | --- | --- | --- |
| 255, the format's limit | 10.4 KB, 9 packets | 21 s | 24 | 32 |
| 40, a full group | 2.0 KB, 2 packets | 0.64 s | 125 | 174 |
| 16 | 1.04 KB, 1 packet | 0.13 s | 240 | 352 |
| any, without the proof | 0.35 KB | | 700 | |

The mesh never named more than 45 feeds, so `limit` 50 and 1,000 behaved alike. A version needs about five copies among those 8 peers, which is 63 per peer and period on average, and a multiple for the root of the most feeds.
A second packet also makes a message fragments, which have the lowest priority and no duplicate.

## Options

- **Bound:** a request names as many feeds as keep the proof within 720 bytes, and so each record within one packet. That is 16 with Ed25519 and 17 with ECDSA. Commit 0fff9ef has this alone.
- **Omit:** a packet leaves out the start of its proof that its link has just carried.

Real sockets: 8 native peers behind `tbf` at 1 Mbit/s, each watching a fifth of the feeds, 60 s. The variants of a run ran side by side, at load averages of 60 to 300 on 32 cores. Upload is the mean of the core's packets.

| feeds | variant | saved, by run | live | upload, kbit/s | requests per update |
| --- | --- | --- | --- | --- | --- |
| 100 | before | 55, 59, 56% | 56 to 65% | 444 to 549 | 0.03 |
| | bound 10 | 100, 100, 100% | 100% | 193 | 0.15 |
| | bound 16 | 98, 100, 100% | 100% | 285 to 313 | 0.07 |
| | **bound 16, omit** | 100, 100, 100% | 100% | 145 to 165 | 0.07 to 0.08 |
| 255 | before | 11, 13, 9% | 39 to 47% | 588 to 655 | 0.03 |
| | bound 10 | 93, 100, 100% | 87 to 97% | 537 to 664 | 0.13 to 0.15 |
| | bound 16 | 91, 92, 82, 86, 62, 96% | 72 to 92% | 515 to 666 | 0.08 to 0.10 |
| | **bound 16, omit** | 100, 79, 100, 100, 91, 100% | 82% once, else 99 to 100% | 368 to 550 | 0.08 to 0.10 |
| | unsigned, beside the last three runs | 100, 98, 100% | 99 to 100% | 335 to 427 | 0.04 |

The run with 79% overlapped the load average of 300. Only the last three runs with 255 feeds had the rule under "Wrong guesses".

Simulated: 1,000 aligned feeds with a period of 2 s, 60 s, seeds 1 to 3 at 300 tabs and seed 1 at 2,000. A temporary patch gave the simulator's signatures the size and the shared part of real proofs.

| tabs | variant | saved | stale | p99, s | upload, kbit/s | requests per update |
| --- | --- | --- | --- | --- | --- | --- |
| 300 | before | 79 to 83% | 16 to 28% | 22 to 42 | 501 to 529 | 0.047 |
| | bound 20, omit | 99.95% or more | 0.03% or less | 1.6 to 1.8 | 261 | 0.082 |
| | bound 16 | 100% | 0.03% or less | 1.6 to 1.7 | 250 | 0.090 |
| | **bound 16, omit** | 99.99% or more | 0.02% or less | 1.5 to 1.6 | 240 | 0.090 |
| | bound 10, omit | 99.99% or more | 0.03% or less | 1.3 to 1.5 | 220 | 0.144 |
| 2,000 | before | 97.1% | 8.0% | 15.0 | 303 | 0.040 |
| | bound 16 | 99.99% | 0.00% | 1.6 | 151 | 0.089 |
| | **bound 16, omit** | 99.98% | 0.00% | 1.5 | 151 | 0.087 |

With 100 feeds at 2,000 tabs nothing was lost before, because popular feeds already make small groups. The p99 fell from 1.8 to 1.3 s for the same bill.

## Choice

Both. The bound is what a large mesh needs: there each record of a response leaves over another link, so omission gains 0 to 4%. Omission is what a small mesh needs: it halves the upload at 100 feeds,
where the bound alone would have to fall below 10, for twice the bill. The price is 1.9 to 2.7 times the requests of before, at about a tenth of a request per update.

Omission without the bound was not built for messages of several packets. It cannot help where a link carries one record of a response, and leaves the holders' storage as it was.

Neither changes a record, a feed id or a stored entry. The reports of `peak` and `watchlists` at 2,000 tabs (60 s) are the same byte for byte.

**A reference is a sequence number, not a hash.** A link's two ends need no hash and no request for a missing proof: a packet that cannot be restored is not acknowledged, and its retransmission is whole.

**Hermes** has a Merkle path per feed, so its proof has 631 bytes at any size of the request, and needs no bound. At 300 tabs 99.7 to 100% were saved before. Its proofs start with the same signatures, and omitting those saves 2 to 4% of the upload.

## Wrong guesses

- **Smaller groups are faster.** At first the p99 was 2.7 s with any bound. A group could be an eighth over its capacity, and the one or two feeds that did not fit into its request waited a period.
  Passing them on gave 1.6 s by itself (300 tabs, seed 1). The same held for any declared `limit` under 45.
- **Whole retransmissions and enrollments amplify an overload.** They do little. With 8 simulated tabs that each watch 90 of 255 feeds, 68% were saved (six seeds, 43 to 85%), against 98% with plain signatures.
  Omitting proofs in the first two retransmissions gave 71%, and also in enrollments 75%. Neither was kept. Each link carries only the two or so records of a response that have one root, so about half of the proofs remain.
