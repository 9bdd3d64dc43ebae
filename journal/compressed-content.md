# Compressed content

**Not measured by itself:** deflate without deltas in a scenario, and the edits apart from the changes that landed between the rows of the results.

## Problem

Every hop sent the whole content. In `order-books` at 1,000 tabs, books of 30 KB took 13.9 s at p50 and 38.0 s at p99, and were stale for 94.9% of the time (simulated).

The limit is the uplink. A book every 2 s is 120 kbit/s per child, and one copy takes 240 ms at 1 Mbit/s. It is also 27 packets, so at 2% loss 42% of the hops wait for a retransmission. An update of one packet removes both costs.

## Options

Bytes of one update, measured. The books are those of the provider model; the other rows are generated JSON and two revisions of files of this repository.

| content | deflate | deflate, previous version as dictionary | edits, deflated |
| --- | --- | --- | --- |
| book of 30 KB, 20% of the levels changed | 5,988 | 1,527 | **890** |
| the same, 5% | 6,031 | 695 | **310** |
| the same, 50% | 5,936 | 3,258 | **1,942** |
| book of 65 KB | 12,842 | 3,327 | **1,857** |
| book of 250 KB | 49,064 | 12,877 | **7,006** |
| book with inserted and deleted levels | 6,211 | 1,288 | **827** |
| tickers, 30% changed | 5,288 | 1,550 | **1,210** |
| trades, 30 new ones | 4,324 | 828 | **580** |
| `package-lock.json` | 26,371 | 4,806 | **3,548** |
| `targets.json` | 1,503 | **934** | 1,297 |

- **zstd** with the previous version as dictionary gave 987 to 1,182 bytes for the first row. In a minimal WebAssembly program it adds 249 KB after Brotli, against 43 KB for `compress/flate`, and the download has no room for that.
- **A flate dictionary** (b3a77844) reaches back 32 KB, so larger content must be cut into blocks. It also pays a full length and distance for each match, although nearly all continue where the last one ended.
- **Edits** (6b9ac675, chosen) list the lengths, the changes of offset and the literals in separate columns, which `compress/flate` then encodes. The matcher is our own code.

| measured, first row | dictionary | edits |
| --- | --- | --- |
| encode, native / WebAssembly | 3.7 / 4.5 ms | 1.7 / 3.7 ms |
| allocated per encoding | 2 MB | 0.2 MB |
| decode, native / WebAssembly | | 0.11 / 0.46 ms |

Decoding costs about as much as the signature check (0.075 / 0.45 ms). A flate writer holds 800 KB, so writers are pooled, and normally only the fetcher needs one. A tab's memory was not measured in a browser.

## Results

Simulated `order-books`. Other changes landed between the rows, and the last two include [standby parents](standby-parents.md).

| | tabs | books, p50 / p99 | stale | mean upload |
| --- | --- | --- | --- | --- |
| before | 1,000 | 13.9 / 38.0 s | 94.9% | 443 kbit/s |
| dictionary, two seeds | 1,000 | 1.6 / 7.0 s and 1.7 / 9.8 s | 3.9% and 8.8% | 318 kbit/s |
| edits | 500 | 1.1 / 2.8 s | | 318 kbit/s |
| edits, a new seed | 1,000 | 1.5 / 5.9 s | 5.2% | 397 kbit/s |

The targets, a p99 of 2 s and 260 kbit/s, are missed. In `field` at 3,000 tabs the order books have a p99 of 4,387 ms, against a target of 4,000. The content of `large-content` is random, and is sent as before: its books had a p99 of 3.2 s at 2,000 tabs, and it misses its two upload targets.

`doctor` estimates a tab's upload as 1.35 times the size of the updates, with 360 bytes per packet for headers, acknowledgements and the record, plus 30 kbit/s. The factors are fitted to these runs.

## What failed

- Giving updates of a few fragments the priority of single packets raised the books' p99 from 2,837 to 3,507 ms, and that of `field`'s chain state from 1,284 to 1,457 ms.
- Trying to deflate random content only costs CPU. A sample of the bytes now rules that out first.

## What stands in the way

- The provider's response is not compressed in the model, and loses packets: the request alone has a p99 of 1.4 to 1.6 s, and later rounds of the election follow it.
- The tickers filled the relays' send windows, until [tabs with many feeds](congested-routers.md) got rules of their own. That entry has the later figures.
- Copies between holders are deflated, but are neither deltas nor batched.
