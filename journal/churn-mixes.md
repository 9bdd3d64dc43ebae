# Random traffic mixes, before and after

Simulated with `fetchmesh sim --workers 8`, one run per mix and commit: 40 s of warmup, 80 s measured. Before is b5d1b0a1 and after is 18a7e860. Every mix has 60 price feeds and 20 blind feeds. Latencies are p50/p99 in ms. Stale time, first live value and most per version cover all feeds. No run hit the timeout of 170 s.

| Seed | Mix | Tabs | Code | Promises | Prices | Blind | Other groups | Stale | First live p99 ms | Requests per update: all / prices / blind | Most per version | Violations | Mean upload kbps |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | short visits, surge over 7 s, reload at 29 s over 15 s, phones at 200 kbps, 15% unlinkable pairs, 2,000 batched feeds | 166 to 996 | before | held | 3507/29983 | 10431/31391 | batched 9327/33951 | 73.43% | 46399 | 0.077 / 0.77 / 1.01 | 5 | 0 | 272 |
| 1 | short visits, surge over 7 s, reload at 29 s over 15 s, phones at 200 kbps, 15% unlinkable pairs, 2,000 batched feeds | 166 to 996 | after | held | 1677/19871 | 4263/12679 | batched 9223/35359 | 68.47% | 47071 | 0.103 / 0.93 / 1.34 | 5 | 0 | 276 |
| 2 | short visits, surge over 5 s | 100 to 1000 | before | held | 573/3003 | 2067/5703 | - | 0.76% | 4915 | 1.387 / 1.26 / 1.89 | 5 | 0 | 174 |
| 2 | short visits, surge over 5 s | 100 to 1000 | after | held | 488/2111 | 2029/6019 | - | 0.62% | 3623 | 1.245 / 1.05 / 2.00 | 4 | 0 | 175 |
| 3 | surge over 8 s, lossy network | 142 to 994 | before | held | 574/2055 | 2447/5143 | - | 0.96% | 6351 | 1.383 / 1.28 / 1.78 | 4 | 0 | 129 |
| 3 | surge over 8 s, lossy network | 142 to 994 | after | held | 509/2215 | 2059/4731 | - | 0.48% | 5879 | 1.215 / 1.08 / 1.74 | 4 | 0 | 125 |
| 4 | surge over 9 s, reload at 17 s over 5 s, lossy network, 15% unlinkable pairs, 2,000 batched feeds | 62 to 992 | before | held | 1026/11623 | 2727/8759 | batched 3785/27727 | 38.89% | 40575 | 0.141 / 1.01 / 1.38 | 6 | 0 | 304 |
| 4 | surge over 9 s, reload at 17 s over 5 s, lossy network, 15% unlinkable pairs, 2,000 batched feeds | 62 to 992 | after | held | 545/7447 | 2463/5935 | batched 2471/28719 | 31.90% | 41087 | 0.145 / 1.00 / 1.65 | 5 | 0 | 272 |
| 5 | surge over 15 s, phones at 200 kbps, order books | 200 to 2000 | before | held | 595/2053 | 2637/9175 | books 909/2681 | 1.90% | 6259 | 1.463 / 1.39 / 1.76 | 4 | 0 | 106 |
| 5 | surge over 15 s, phones at 200 kbps, order books | 200 to 2000 | after | held | 590/1632 | 2309/5307 | books 880/4311 | 0.42% | 6303 | 1.274 / 1.11 / 1.89 | 4 | 0 | 102 |
| 6 | reload at 23 s over 5 s, phones at 500 kbps, lossy network, 15% unlinkable pairs, 2,000 batched feeds, order books | 2000 | before | held | 1116/10799 | 3517/13879 | batched 5207/36031, books 1531/18543 | 45.92% | 51519 | 0.126 / 1.18 / 1.64 | 7 | 0 | 269 |
| 6 | reload at 23 s over 5 s, phones at 500 kbps, lossy network, 15% unlinkable pairs, 2,000 batched feeds, order books | 2000 | after | held | 834/8879 | 3021/14055 | batched 4515/31119, books 910/8271 | 42.81% | 49983 | 0.124 / 1.10 / 1.59 | 7 | 0 | 263 |
| 7 | short visits, reload at 16 s over 5 s, order books | 1500 | before | held | 535/7855 | 2269/8927 | books 893/8043 | 9.34% | 15911 | 1.229 / 1.16 / 1.53 | 4 | 0 | 191 |
| 7 | short visits, reload at 16 s over 5 s, order books | 1500 | after | held | 491/6371 | 2013/7679 | books 801/7379 | 5.83% | 12703 | 1.192 / 1.06 / 1.71 | 4 | 0 | 190 |
| 8 | surge over 5 s, reload at 16 s over 5 s, phones at 200 kbps, lossy network, 15% unlinkable pairs | 90 to 990 | before | held | 874/9287 | 3275/11959 | - | 19.17% | 18655 | 1.398 / 1.33 / 1.66 | 4 | 0 | 135 |
| 8 | surge over 5 s, reload at 16 s over 5 s, phones at 200 kbps, lossy network, 15% unlinkable pairs | 90 to 990 | after | held | 786/8839 | 2849/10287 | - | 16.17% | 18911 | 1.205 / 1.08 / 1.72 | 4 | 0 | 130 |
| 9 | surge over 5 s, reload at 15 s over 15 s, phones at 200 kbps | 166 to 1494 | before | held | 760/17887 | 2715/14223 | - | 14.00% | 21855 | 1.276 / 1.21 / 1.52 | 5 | 0 | 151 |
| 9 | surge over 5 s, reload at 15 s over 15 s, phones at 200 kbps | 166 to 1494 | after | held | 689/16287 | 2815/16087 | - | 12.14% | 18079 | 1.136 / 1.03 / 1.52 | 4 | 0 | 144 |
| 10 | surge over 12 s, reload at 29 s over 15 s, order books | 166 to 1992 | before | held | 578/13015 | 2363/16351 | books 1134/15287 | 8.09% | 16223 | 1.216 / 1.11 / 1.69 | 4 | 0 | 198 |
| 10 | surge over 12 s, reload at 29 s over 15 s, order books | 166 to 1992 | after | held | 563/13639 | 2283/12119 | books 1019/11639 | 5.94% | 9439 | 1.192 / 1.07 / 1.75 | 4 | 0 | 189 |
| 11 | short visits | 1500 | before | held | 560/2153 | 2545/5647 | - | 3.92% | 5023 | 1.373 / 1.32 / 1.57 | 5 | 0 | 164 |
| 11 | short visits | 1500 | after | held | 470/1379 | 1927/4183 | - | 0.21% | 3481 | 1.274 / 1.04 / 2.12 | 4 | 0 | 160 |
| 12 | short visits, surge over 13 s, reload at 27 s over 5 s, phones at 500 kbps | 115 to 1495 | before | **durability failed** | 724/12967 | 2789/12807 | - | 19.87% | 18607 | 1.194 / 1.13 / 1.44 | 5 | saved_unretrievable 1 | 166 |
| 12 | short visits, surge over 13 s, reload at 27 s over 5 s, phones at 500 kbps | 115 to 1495 | after | held | 643/10319 | 2689/11751 | - | 12.75% | 15991 | 1.144 / 1.01 / 1.69 | 4 | 0 | 159 |

## Scenarios

```yaml
---
{name: mix, seed: 1, warmup: 40s, duration: 80s, tabs: {count: 166, session: {median: 1m, p99: 5m}, crash_fraction: 0.6, classes: [{name: desktop, fraction: 0.4}, {name: office, fraction: 0.1, nat: symmetric}, {name: phone, fraction: 0.5, upload_kbps: 200, nat: symmetric, mobile: true}]}, network: {jitter: 20ms, unlinkable_pair_fraction: 0.15}, feeds: {groups: [{name: prices, count: 60, payload_bytes: {median: 350, p99: 900, max: 1000}}, {name: blind, count: 20, cadence: irregular, timing: none}, {name: batched, count: 2000, batch_limit: 100}]}, events: [{at: 5s, type: join, fraction: 5, over: 7s}, {at: 29s, type: reload, fraction: 1, over: 15s}]}
---
{name: mix, seed: 2, warmup: 40s, duration: 80s, tabs: {count: 100, session: {median: 1m, p99: 5m}, crash_fraction: 0.6, classes: [{name: default}]}, network: {jitter: 20ms, unlinkable_pair_fraction: 0}, feeds: {groups: [{name: prices, count: 60, payload_bytes: {median: 350, p99: 900, max: 1000}}, {name: blind, count: 20, cadence: irregular, timing: none}]}, events: [{at: 5s, type: join, fraction: 9, over: 5s}]}
---
{name: mix, seed: 3, warmup: 40s, duration: 80s, tabs: {count: 142, crash_fraction: 0.6, classes: [{name: default}]}, network: {jitter: 20ms, unlinkable_pair_fraction: 0}, feeds: {groups: [{name: prices, count: 60, payload_bytes: {median: 350, p99: 900, max: 1000}}, {name: blind, count: 20, cadence: irregular, timing: none}]}, events: [{at: 5s, type: join, fraction: 6, over: 8s}, {at: 10s, type: network, latency: 250ms, loss: 0.04, fraction: 0.2, for: 2m}]}
---
{name: mix, seed: 4, warmup: 40s, duration: 80s, tabs: {count: 62, crash_fraction: 0.6, classes: [{name: default}]}, network: {jitter: 20ms, unlinkable_pair_fraction: 0.15}, feeds: {groups: [{name: prices, count: 60, payload_bytes: {median: 350, p99: 900, max: 1000}}, {name: blind, count: 20, cadence: irregular, timing: none}, {name: batched, count: 2000, batch_limit: 100}]}, events: [{at: 5s, type: join, fraction: 15, over: 9s}, {at: 17s, type: reload, fraction: 1, over: 5s}, {at: 10s, type: network, latency: 250ms, loss: 0.04, fraction: 0.2, for: 2m}]}
---
{name: mix, seed: 5, warmup: 40s, duration: 80s, tabs: {count: 200, crash_fraction: 0.6, classes: [{name: desktop, fraction: 0.4}, {name: office, fraction: 0.1, nat: symmetric}, {name: phone, fraction: 0.5, upload_kbps: 200, nat: symmetric, mobile: true}]}, network: {jitter: 20ms, unlinkable_pair_fraction: 0}, feeds: {groups: [{name: prices, count: 60, payload_bytes: {median: 350, p99: 900, max: 1000}}, {name: blind, count: 20, cadence: irregular, timing: none}, {name: books, count: 4, content: order_book, payload_bytes: {median: 20000, p99: 40000, max: 60000}}]}, events: [{at: 5s, type: join, fraction: 9, over: 15s}]}
---
{name: mix, seed: 6, warmup: 40s, duration: 80s, tabs: {count: 2000, crash_fraction: 0.6, classes: [{name: desktop, fraction: 0.4}, {name: office, fraction: 0.1, nat: symmetric}, {name: phone, fraction: 0.5, upload_kbps: 500, nat: symmetric, mobile: true}]}, network: {jitter: 20ms, unlinkable_pair_fraction: 0.15}, feeds: {groups: [{name: prices, count: 60, payload_bytes: {median: 350, p99: 900, max: 1000}}, {name: blind, count: 20, cadence: irregular, timing: none}, {name: batched, count: 2000, batch_limit: 100}, {name: books, count: 4, content: order_book, payload_bytes: {median: 20000, p99: 40000, max: 60000}}]}, events: [{at: 23s, type: reload, fraction: 1, over: 5s}, {at: 10s, type: network, latency: 250ms, loss: 0.04, fraction: 0.2, for: 2m}]}
---
{name: mix, seed: 7, warmup: 40s, duration: 80s, tabs: {count: 1500, session: {median: 1m, p99: 5m}, crash_fraction: 0.6, classes: [{name: default}]}, network: {jitter: 20ms, unlinkable_pair_fraction: 0}, feeds: {groups: [{name: prices, count: 60, payload_bytes: {median: 350, p99: 900, max: 1000}}, {name: blind, count: 20, cadence: irregular, timing: none}, {name: books, count: 4, content: order_book, payload_bytes: {median: 20000, p99: 40000, max: 60000}}]}, events: [{at: 16s, type: reload, fraction: 1, over: 5s}]}
---
{name: mix, seed: 8, warmup: 40s, duration: 80s, tabs: {count: 90, crash_fraction: 0.6, classes: [{name: desktop, fraction: 0.4}, {name: office, fraction: 0.1, nat: symmetric}, {name: phone, fraction: 0.5, upload_kbps: 200, nat: symmetric, mobile: true}]}, network: {jitter: 20ms, unlinkable_pair_fraction: 0.15}, feeds: {groups: [{name: prices, count: 60, payload_bytes: {median: 350, p99: 900, max: 1000}}, {name: blind, count: 20, cadence: irregular, timing: none}]}, events: [{at: 5s, type: join, fraction: 10, over: 5s}, {at: 16s, type: reload, fraction: 1, over: 5s}, {at: 10s, type: network, latency: 250ms, loss: 0.04, fraction: 0.2, for: 2m}]}
---
{name: mix, seed: 9, warmup: 40s, duration: 80s, tabs: {count: 166, crash_fraction: 0.6, classes: [{name: desktop, fraction: 0.4}, {name: office, fraction: 0.1, nat: symmetric}, {name: phone, fraction: 0.5, upload_kbps: 200, nat: symmetric, mobile: true}]}, network: {jitter: 20ms, unlinkable_pair_fraction: 0}, feeds: {groups: [{name: prices, count: 60, payload_bytes: {median: 350, p99: 900, max: 1000}}, {name: blind, count: 20, cadence: irregular, timing: none}]}, events: [{at: 5s, type: join, fraction: 8, over: 5s}, {at: 15s, type: reload, fraction: 1, over: 15s}]}
---
{name: mix, seed: 10, warmup: 40s, duration: 80s, tabs: {count: 166, crash_fraction: 0.6, classes: [{name: default}]}, network: {jitter: 20ms, unlinkable_pair_fraction: 0}, feeds: {groups: [{name: prices, count: 60, payload_bytes: {median: 350, p99: 900, max: 1000}}, {name: blind, count: 20, cadence: irregular, timing: none}, {name: books, count: 4, content: order_book, payload_bytes: {median: 20000, p99: 40000, max: 60000}}]}, events: [{at: 5s, type: join, fraction: 11, over: 12s}, {at: 29s, type: reload, fraction: 1, over: 15s}]}
---
{name: mix, seed: 11, warmup: 40s, duration: 80s, tabs: {count: 1500, session: {median: 1m, p99: 5m}, crash_fraction: 0.6, classes: [{name: default}]}, network: {jitter: 20ms, unlinkable_pair_fraction: 0}, feeds: {groups: [{name: prices, count: 60, payload_bytes: {median: 350, p99: 900, max: 1000}}, {name: blind, count: 20, cadence: irregular, timing: none}]}, events: []}
---
{name: mix, seed: 12, warmup: 40s, duration: 80s, tabs: {count: 115, session: {median: 1m, p99: 5m}, crash_fraction: 0.6, classes: [{name: desktop, fraction: 0.4}, {name: office, fraction: 0.1, nat: symmetric}, {name: phone, fraction: 0.5, upload_kbps: 500, nat: symmetric, mobile: true}]}, network: {jitter: 20ms, unlinkable_pair_fraction: 0}, feeds: {groups: [{name: prices, count: 60, payload_bytes: {median: 350, p99: 900, max: 1000}}, {name: blind, count: 20, cadence: irregular, timing: none}]}, events: [{at: 5s, type: join, fraction: 12, over: 13s}, {at: 27s, type: reload, fraction: 1, over: 5s}]}
```
