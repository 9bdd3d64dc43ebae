# The same feeds through TypeScript, Go and the CLI

## Method

*Measured* on real WebRTC over loopback, at about 751f2143, on a 32-core host with a load average of 160 to 210. The three clients ran side by side, so compare the rows of one input, and not the figures with other entries.

Three `fetchmesh peer` processes watch all feeds of a signed mock provider, with a period of 3 s. After 17 s, a `fetchmesh peer`, a Go program and a fresh Chromium profile join together, and watch them for 35 s.
Latency is from publication to the application, from second 10 on. The CPU time of TypeScript is that of the whole browser. Each run has a new seed, from 901 on. The proxy, oracles and Ethereum were not timed here.

| input | interface | all feeds live, s | p50, ms | p99, ms | CPU, s | slowest `get`, ms | slowest `fetchDirect`, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 feed of 300 B, 3 runs | CLI | 0.1 to 0.2 | 60 to 91 | 99 to 120 | 0.2 to 0.3 |  |  |
|  | Go | 0.1 to 0.2 | 63 to 88 | 98 to 114 | 0.3 | 7 | 20 |
|  | TypeScript | 0.5 to 0.6 | 60 to 87 | 104 to 117 | 1.1 to 1.4 | 17 | 48 |
| 3 order books of 200 KB, 3 runs | CLI | 0.3 to 0.5 | 101 to 117 | 147 to 256 | 0.7 to 0.9 |  |  |
|  | Go | 0.2 to 0.3 | 84 to 108 | 132 to 241 | 0.8 to 1.4 | 28 | 27 |
|  | TypeScript | 0.6 to 0.9 | 102 to 122 | 155 to 259 | 2.8 to 3.6 | 29 | 130 |
| 40 streamed feeds, 3 runs | CLI | 1.7 to 2.0 | 6 to 7 | 21 to 25 | 1.8 to 2.0 |  |  |
|  | Go | 1.7 to 2.0 | 6 | 18 to 29 | 1.8 to 2.4 | 9 | 16 |
|  | TypeScript | 2.3 to 3.2 | 7 to 8 | 22 | 5.2 to 6.6 | 20 | 15 |
| 500 feeds, 6 runs | CLI | 0.5 to 5.4 | 70 to 81 | 145 to 1,265 | 9.9 to 11.8 |  |  |
|  | Go | 0.5 to 28.4 | 70 to 81 | 151 to 627 | 9.7 to 14.2 | 59 | 29 |
|  | TypeScript | 2.5 to 12.9 | 92 to 448 | 382 to 1,498 | 34.6 to 45.3 | 290 | 56 |
| 500 batched feeds, 6 runs | CLI | 1.6 to 27.1 | 605 to 694 | 1,841 to 2,002 | 5.7 to 7.7 |  |  |
|  | Go | 1.6 to 20.2 | 602 to 693 | 1,853 to 2,024 | 5.6 to 7.4 | 58 | 24 |
|  | TypeScript | 5.3 to over 35 | 690 to 805 | 1,950 to 2,152 | 23.5 to 33.8 | 171 | 53 |

## The gaps, worst first

1. **The last first values of 500 feeds took over 17 s in 5 of 12 runs, through every interface.** In one run the page had 315 of them after 35 s. `Inspect` showed a parent and no value.
   We first suspected the load of the host. The core's test network shows it too, with unlimited uplinks: 3.9, 12.9, 25.9 and 26.4 s on four seeds (simulated), and 3.7 to 4.2 s if `admitSubscription` admits every subscription.
   So the cause there is the [deferral by a loaded router](congested-routers.md). It is meant for a full uplink, and a peer assumes 1 Mbit/s until it has measured more. The real runs were not repeated without it.
   Removing it would undo its gain on slow uplinks, so this is the known issue `deferral-on-fast-uplinks`.
   Admitting every subscription while the uplink is unmeasured, and the router neither congested nor under load, still left 18 of 1,500 feeds without a value at the first seed. It was not kept.
2. **A page with 500 feeds takes about one core,** three to five times a native peer's time, and its p50 is 20 to 370 ms later. With 40 feeds or fewer its latency is the same.
3. **A batch of feeds with different phases waits 0.6 s at p50,** which is the spacing of its group's requests, and the same through every interface.

Go and the CLI do not differ beyond the noise.
