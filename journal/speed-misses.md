# The speed targets that 0.1.0 missed

[full-size.md](full-size.md) has those of the current design.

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
