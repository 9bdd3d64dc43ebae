# Missed speed targets

## The current design under churn and growth

[full-size.md](full-size.md) has the breakdowns at full size, and [trees.md](trees.md#the-tail-of-fragmented-content-and-fewer-links) the changes. These runs are simulated, with `bench/scenarios/peak-500-feeds.yaml`. A cell has seeds 1 and 2.

### `mass-departure`

With its first two events: 30% of the tabs crash within a minute.

| variant | prices p99, ms | chain_state p99, ms | stale, % | upload, kbps | dials per tab-hour |
| --- | --- | --- | --- | --- | --- |
| b14810c | 1,782, 1,761 | 2,323, 2,425 | 0.11, 0.13 | 68.9, 67.6 | 444, 440 |
| merged links, prompt replicas | 1,697 | 2,291 | 0.12 | 67.9 | 453 |
| and subtrees ping a quiet parent before an update | 1,645 | 2,453 | 0.09 | 68.7 | 457 |
| and all watchers do while two links are silent; replicas as children | 1,504 | 1,942 | 0.08 | 69.9 | 450 |
| the same from one silent link | 1,501 | 2,051 | 0.09 | 69.5 | 439 |
| **all kept changes** (7abdd90) | 1,570, 1,593 | 2,293, 2,187 | 0.10, 0.12 | 69.5, 68.8 | 448, 466 |
| and two fetchers for the hottest feeds | 1,567, 1,580 | 1,849, 2,177 | 0.08, 0.15 | 70.1, 69.2 | 446, 466 |

In the second row 3.6% of price deliveries took over 1,400 ms: 2.5% lost about a second in replacing a crashed parent through routes, and 1.0% in waiting for a crashed member's step. The pings address only the first part.

### `headroom`

With `warmup: 50s` and 40 s measured, so that the trees are still forming: 790 dials per tab-hour, against 247 after the usual warmup.

| variant | prices p50, ms | prices p99, ms | upload, kbps | links |
| --- | --- | --- | --- | --- |
| b14810c | 534, 518 | 1,397, 1,294 | 86.6, 84.4 | 28.6, 28.6 |
| all kept changes | 527, 513 | 1,524, 1,979 | 89.1, 86.8 | 27.4, 26.9 |
| and two fetchers for the hottest feeds | 537, 504 | 1,811, 1,585 | 90.9, 86.7 | 27.2, 26.8 |

**Neither attempt gains.** Seeds 3 to 6 give a p99 of 1,191, 1,638, 1,478, 1,846 before the changes and 1,366, 1,360, 1,402, 2,087 after them. Over all six, its mean is 1,474 and 1,620, and that of the spread 922 and 915.
The tail is in the fetch and not in the trees. In the second row, seed 1 has 2.0% of price deliveries over 1,100 ms, of which 1.6% lost most in the fetch; seed 2 has a p99 of 1,459 to fetch and 915 to spread.
A run has only about 40 s of the hottest feed's versions, so one late round moves its p99 by hundreds of milliseconds. The difference of the means is about one standard error, so a regression in the fetch is neither shown nor excluded.

## The targets that 0.1.0 missed

Simulated at full size, seed 1, at 4122e0e. Times are p50 / p99 in ms.

| miss | measured breakdown | attempts |
| --- | --- | --- |
| `peak` prices p99 1,247 and balances 1,162, against 1,100 | prices: 153 / 543 to fetch, 527 / 896 to spread. Balances: 127 / 507 and 513 / 867. The 4% of requests that lose a TCP segment put the p99 at 360 ms over the upper quartile of the rest | [shortcuts](shortcuts.md), ratios and depths, duplicates from 3, 8, 12 and 20 watchers. At 20,000 tabs, 128 links give 1,110 against 1,177 |
| `peak` chain_state p99 2,387, against 1,600 | 160 / 739 to fetch, 890 / 2,119 to spread: 200 feeds of several packets queue at the same relays at one instant | four ratios, five caps on progress and three first windows, with no clear gain; shortcuts and the faster join together took it from 2,671 |
| `peak` upload 75.7 kbps, against 75 | 33.3 keepalives, 19.1 updates and fragments, 2.0 other messages, 21.3 headers, transport acknowledgements and setup, for 15.3 packets a second | from 87.7 by shortcuts, the long-poll fix and smaller offers. Leaving the hash out of records that carry their content would save an estimated 1.3, and was not tried |
| `peak` busiest 10 s, p99 315 kbps, against 300 | 208 to 211 in runs of 40 s, 238 to 250 in runs of 2 minutes: it is a maximum over a tab's life. We did not identify the bursts | fell from 351 with shortcuts; nothing was aimed at it |
| `blind` worst feed 77% on time, against 80% | over all feeds 1,910 / 4,943 until a poll finds the version, 531 / 908 to spread. The budget allows the unpopular feeds no shorter gap | the price of [polling popular feeds sooner](scheduling.md), which met the two other targets of this scenario |
| `field` prices p99 1,480, against 1,400 | 167 / 802 to fetch, 471 / 1,062 to spread. The fetch is 259 slower at p99 than in `peak`, with 0.5% provider errors and losses in bursts | shortcuts, which phones do not take |
| `field` order books p99 6,007, against 4,000 | 453 / 2,089 to fetch 20 to 64 KB over lossy TCP, 2,097 / 4,703 to spread | [passing fragments on before the last arrives](delivery.md), limits on fan-out, shortcuts, a first window of 8 |
| `cold-start` first value p99 17 s, against 8 | 1,500 tabs that open together have no router after 10 s, because none founds a mesh before three attempts fail. There are 5,974 at 20 s and 32,987 at 30 s, and a newcomer then waits about 5 s | [faster growth](joining.md) took it from 23.6 s. Founding sooner was not tried |
| `headroom` prices p99 1,383, against 1,250, and upload 97 kbps, against 85 | 159 / 552 to fetch, 597 / 1,054 to spread. The mesh is complete just before the measurement, and is still building shortcuts: 1.8 offers and answers a second per tab, and 24 packets against 15 in `peak` | faster growth took them from 8,759 ms and 138 kbps |
