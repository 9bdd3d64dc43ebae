# The comparison with gossipsub

## Trees of watchers, at f50feec

The target at 5,000 tabs was a lower p99 than default gossipsub, at under half its upload. **Both halves are missed:** the p99 of prices is 1.4 to 1.5 times
gossipsub's, at 85 to 92% of its upload. All figures are simulated, for 60 s after 90 s of warmup, and times are from fetched to display. In `bench/`:

    go run . compare --scenarios scenarios/static.yaml --tunings default --watcher-tunings= --tabs 5000 --seed 7101   # and 7102, 7103

A cell lists the seeds in that order; a row with single values has seed 7101.

| system | prices p50, ms | prices p99, ms | chain_state p99, ms | upload mean, kbps | upload p99, kbps | links mean | links max |
| --- | --- | --- | --- | --- | --- | --- | --- |
| gossipsub `default` | 264, 287, 256 | 484, 564, 488 | 751, 725, 788 | 103, 106, 101 | 612, 578, 574 | 37, 36, 36 | 383, 290, 431 |
| **fetchmesh** | 308, 333, 300 | 712, 787, 706 | 2185, 1677, 1665 | 93, 90, 93 | 229, 214, 218 | 38, 38, 38 | 64 |
| attempt 1: more tops | 301, 330, 292 | 759, 836, 742 | 1786, 1574, 1450 | 96, 95, 96 | 235, 229, 236 | 40, 40, 41 | 64 |
| attempt 2: more reuse of links | 320, 347, 303 | 718, 820, 796 | 1672, 1670, 1637 | 91, 89, 91 | 229, 212, 222 | 37, 36, 37 | 64 |
| fetchmesh without loss | 301 | 646 | 1696 | 88 | 220 | 37 | 64 |
| fetchmesh with `warmup: 4m` | 309 | 835 | 1286 | 81 | 214 | 40 | 64 |
| fetchmesh 0.1.0 | 374 | 780 | 1575 | 66 | 155 | 40 | 61 |
| `default`, a watcher publishes | 289 | 3921 | 931 | 101 | 595 | 37 | 383 |
| `d4-wide` | 269 | 536 | 731 | 57 | 330 | 25 | 264 |

At this size prices take 66 ms less than in 0.1.0 at p50 and 68 ms less at p99, for 40% more upload. Default gossipsub loses only when a watcher has to publish over its own uplink.

### Breakdown, seed 7101

- **Hops.** In the trace, the display times of prices peak near 100, 190, 280 and 370 ms, so a hop takes about 92 ms. The median is three to four hops, and the p99 takes as long as eight; gossipsub's takes as long as five.
  Of all displays, 3% are the fetchers' own, and the following intervals of 80 ms, from 80 ms on, have 3, 19, 29, 24, 11, 6 and 3%. The last 2.4% take over 640 ms.
- **The tail is not the depth of the largest trees.** Versions with under 16 displays have a p50 / p99 of 202 / 608 ms; up to 127, 282 / 730; up to 1,023, 355 / 762; and larger ones 340 / 677.
- **The publisher's fan-out.** The first hop reaches about one watcher per version. A fetcher sends to the holders, which seldom watch, and to tops, which only feeds of 16 watchers or more have.
  Gossipsub's free publisher sends to six watchers, which explains a difference of up to one hop.
- **Loss recovery** is 66 ms of the p99 and 5 kbps. Without loss, 162 ms of the difference of 228 ms remain.
- **Upload**, where the target is 52 kbps:

| part | kbps |
| --- | --- |
| keepalives of 38 links | 26.4 |
| headers of 29 packets a second, of which 14 are `ack` | 18.1 |
| `update` and `fragment` | 13.6 |
| `result`, `publish`, `bundle` and `store` | 8.9 |
| all other messages | 7.2 |
| the remainder: transport acknowledgements, connection setup and requests | 18.6 |

Keepalives and the first two kinds of content are 49 kbps without any header, so the target needs far fewer links. The trees are also still forming: after 4 minutes of warmup,
dials fall from 477 to 182 per tab-hour and upload by 11 kbps, but the p99 of prices was 123 ms higher in that one run.

### Two attempts, neither kept

1. **More tops**, against the first hop: `topBits` 1, `maxTopCount` 12 and `maxListedTops` 16, in place of 4, 8 and 12. The median gained 3 to 8 ms and chain_state 103 to 399 ms.
   We expected the p99 of prices to gain too. It lost 36 to 49 ms, for 4 kbps and 2 more links.
2. **More reuse of links**, against the keepalives: `reuseSlack` 50 and `lateSlack` 80, in place of 12 and 35. It saved one link and 1 to 2 kbps, and the p99 of prices lost 6 to 90 ms.

## The first comparison, at 89854d3

The rest of this entry describes that comparison.

The aim was half of gossipsub's upload and half of its largest link count, at a lower dissemination p99. **Only the link count
is met, and at 1,000 tabs not against the smallest mesh. Gossipsub is faster, and a tuned gossipsub uploads less.** All figures are simulated, with
the protocol at 89854d3, on `bench/scenarios/static.yaml`; `bench/README.md` has the method. Times are from fetched to display.

## Results

1,000 tabs, 60 s, 2% loss. Each cell has the range over seeds 1, 3 and 4; seed 2 chose the tunings.

| system | prices p50 ms | prices p99 ms | chain_state p99 ms | upload mean kbps | upload p99 kbps | links mean | links max |
| --- | --- | --- | --- | --- | --- | --- | --- |
| fetchmesh | 261-293 | 606-619 | 1067-1766 | 75-79 | 179-192 | 36-37 | 61 |
| fetchmesh, `--max-links 128` | 207-255 | 532-564 | 910-1650 | 73-77 | 191-213 | 40-41 | 100-109 |
| fetchmesh before shortcuts | 297-329 | 700-766 | 1150-1747 | 76-81 | 186-214 | 31-32 | 61 |
| baseline | 1567-1667 | 2469-3405 | 2917-4175 | 152-161 | 332-343 | 26 | 50-51 |
| gossipsub `default` | 157-175 | 379-435 | 537-704 | 80-88 | 411-515 | 28-29 | 213-246 |
| `d8`, best latency | 156-173 | 366-394 | 519-718 | 90-98 | 425-556 | 35-37 | 257-291 |
| `d4-wide` | 156-174 | 440-468 | 581-744 | 48-52 | 253-317 | 20-21 | 154-184 |
| `d2-wider`, best upload | 155-181 | 740-819 | 871-1185 | 25-27 | 144-170 | 12 | 93-115 |
| `d4-wide`, a watcher publishes | 173-217 | 462-538 | 706-900 | 46-50 | 234-290 | 20-21 | 154-184 |

5,000 tabs, 30 s, seed 1, one run each:

| system | prices p50 / p99 | chain_state p99 | within 5 s | upload mean / p99 | links mean / max |
| --- | --- | --- | --- | --- | --- |
| fetchmesh | 375 / 766 | 2803 | 100% | 65 / 152 | 40 / 61 |
| fetchmesh before shortcuts | 414 / 859 | 2013 | 99.82% | 74 / 175 | 35 / 61 |
| baseline | 2155 / 3077 | 5095 | 83.86% | 159 / 333 | 32 / 57 |
| gossipsub `default` | 266 / 509 | 855 | 100% | 97 / 562 | 36 / 410 |
| `d4-wide` | 272 / 568 | 906 | 100% | 54 / 304 | 25 / 297 |
| `d2-wider` | 433 / 1106 | 1598 | 100% | 26 / 159 | 13 / 146 |
| `d4-wide`, a watcher publishes | 348 / 622 | 990 | 100% | 53 / 296 | 25 / 297 |

Without loss, at 1,000 tabs and seed 1, the p99 of prices falls from 619 to 587 ms for fetchmesh (700 to 617 before shortcuts), from 427 to 410 for `default` and from
815 to 758 for `d2-wider`. So the model of retransmission does not decide the ranking.

- **Gossipsub wins on latency.** The p99 of fetchmesh is 1.4 to 1.6 times that of `default` for prices, and 2 to 3.3 times for chain_state. In gossipsub every tab
  has its own links for each topic, so no hop goes to a root or a relay, and a lost copy is covered by another. `d4-wide` beats fetchmesh on p50, p99 and
  mean upload at once, even when a watcher publishes. Of the tunings in these tables, only `d2-wider` has a higher p99 for prices.
- **Tuned gossipsub wins on mean upload**, by a factor of 1.5 to 3 at 1,000 tabs and 1.2 to 2.5 at 5,000. fetchmesh uploads 6 to 9% less than `default` at
  1,000 tabs, and a third less at 5,000. Of its 65 kbps there, 19 are its messages, 28 are the keepalives of 40 links, and the other 18 are packet headers,
  transport acknowledgements, connection setup and requests.
- **Gossipsub has fewer links on average**: 12 to 29 against 36 at 1,000 tabs, except for `d8`, which is level.
- **fetchmesh wins on the busiest tabs**, except for the upload p99 of `d2-wider` at 1,000 tabs. Gossipsub's links and upload grow with a tab's feeds. Its defaults
  reach 410 links, where a page can open 500, and at 1,000 tabs and seed 1 they saturate an uplink: the queue's p99 is 19 s, against 0.1 s. Other copies hide
  that from the displays, until such a tab is the publisher: `d8` with a watcher publishing has a p99 of 8 s for prices.
- Gossipsub gets its publisher and its discovery for nothing, stores nothing and proves no freshness. Churn was not compared.
- **Against the baseline** the aim of a third is met for prices. From publish to display, their p99 is 849-966 ms against 5319-7479 ms. Over all feeds it is
  not met: 3557-3719 ms against 8575-9415 ms, because blind feeds wait for a poll. The baseline also pays 2.4 to 2.5 requests per update at 1,000 tabs and
  4.3 at 5,000, against 1.1.
- **Polling** at 150,000 tabs sends 281,000 requests a second even if every tab knows every publish time: 910 per update, 98.2% of them
  throttled. At the shortest interval it sends 804,000, 99.4% throttled. At 5,000 tabs, 45% and 81% are already throttled. At 1,000 tabs the first
  policy pays 6.7 to 7.6 requests per update and is never throttled.

## What shortcuts changed

"Before shortcuts" is c328981 with the shortlist and the standing pull. The difference also includes every other change up to 89854d3, such as open dials
and a connection description of 150 B instead of 374 B; [shortcuts.md](shortcuts.md) has the measurements of that change.

- The p99 of prices fell by 12 to 21% at 1,000 tabs and by 7 to 11% at 5,000, where mean upload fell by 10 to 12%. The cost is 5 more links per tab.
- chain_state did not gain reliably. At 5,000 tabs its p99 rose from 2013 to 2803 ms with seed 1, so seeds 3 and 4 ran too: it fell from 1693 to 1255 ms
  and rose from 1796 to 2087 ms. Those runs have few samples, since all its feeds publish together every 12 s. The p99 of prices went from 832 to 775 and from 830 to 749 ms.
- `--max-links 128` takes another 55 to 74 ms off the p99 of prices, and adds 12 to 21 kbps to the upload p99. It overtakes no further tuning on p99, and loses
  the link aim against `d4-wide`. From publish to display, seed 3 got worse: 1015 against 905 ms.

## Commands

In `bench/`, with `BASELINE` a build of commit c328981. Its rows are identical to those of the first comparison. The gossipsub reports are that
comparison's own (`--reuse-gossipsub`): the harness and the workload have not changed, and gossipsub pays for no connection description.

    go run . compare --baseline BASELINE
    go run . compare --baseline BASELINE --scenarios scenarios/static.yaml --watcher-tunings d4-wide --seed 3   # and 4
    go run . compare --baseline BASELINE --scenarios scenarios/static.yaml --watcher-tunings d4-wide \
        --tunings default,d4-wide,d2-wider --tabs 5000 --duration 30s
    fetchmesh sim scenarios/static.yaml --tabs 1000 --duration 1m --max-links 128 --seed 1                      # and 3, 4

## Tunings tried

1,000 tabs, 30 s, seed 2, a free publisher, one run each. Latency is over all feeds.

| tuning | D / Dhi | heartbeat | p99 ms | within 5 s | upload mean / p99 | links max |
| --- | --- | --- | --- | --- | --- | --- |
| `default` | 6 / 12 | 1 s | 411 | 100% | 80 / 372 | 265 |
| `d10` | 10 / 20 | 1 s | 380 | 100% | 108 / 490 | 352 |
| `d8` | 8 / 16 | 1 s | 382 | 100% | 89 / 394 | 310 |
| `d6` | 6 / 12 | 1 s | 414 | 100% | 69 / 306 | 265 |
| `d6-narrow` | 6 / 7 | 1 s | 438 | 100% | 64 / 279 | 265 |
| `d4-wide` | 4 / 12 | 1 s | 453 | 100% | 48 / 218 | 199 |
| `d4` | 4 / 6 | 1 s | 521 | 100% | 45 / 200 | 199 |
| `d4-fast` | 4 / 6 | 250 ms | 522 | 100% | 46 / 202 | 199 |
| `d3-wide` | 3 / 8 | 1 s | 556 | 100% | 36 / 168 | 164 |
| `d3` | 3 / 4 | 1 s | 783 | 99.97% | 33 / 145 | 164 |
| `d3-fast` | 3 / 4 | 250 ms | 731 | 99.99% | 34 / 160 | 164 |
| `d2-wider` | 2 / 12 | 1 s | 765 | 100% | 25 / 123 | 120 |
| `d2-wide` | 2 / 6 | 1 s | 887 | 99.92% | 25 / 123 | 120 |
| `d2-wide-fast` | 2 / 6 | 250 ms | 773 | 99.90% | 26 / 127 | 120 |
| `d2` | 2 / 3 | 1 s | 5243 | 98.94% | 23 / 110 | 120 |

Compact ids and a shorter gossip history together save 11 kbps (`default` against `d6`). `d8` was kept for latency, because `d10` gains
2 ms for 19 kbps. `d2-wider` was kept for upload, because `d2` saves 2 kbps and delivers 1% late or never. Peer scoring and other
discovery policies were not tried.

## The harness

An in-memory host implements the dozen methods that gossipsub calls. go-libp2p's mocknet was not tried: it limits each link and not
a host's uplink, and has no loss. In virtual time, 1,000 tabs take 25 to 100 s of one core per measured minute, whatever else the machine runs.
As a check of the shared workload, both sides count the same 15,403 updates at seed 1.

## Wrong guesses and failures

- I expected retransmission on reliable channels to decide gossipsub's tail. It adds 17 ms to the defaults, which send redundant copies.
- I expected a tight Dhi to be the way to save upload. It saves 2 to 3 kbps at D 2 to 4, and costs 70 ms to 4.5 s of p99. A small D with a wide Dhi is better.
- A faster heartbeat gained nothing at D 4, and about 100 ms at D 2.
- The first comparison ran a protocol that collapsed under congestion at 1,000 tabs: a p99 of 30 s at 520 kbps, in 8 minutes of real time.
  e141b98 fixed that, and `compare` has had a timeout since.
