# Gets in small and large meshes

All figures are simulated.

## Small meshes

Meshes of 3 to 10 tabs saved fewer versions than at 002b095, and had late or failed calls of `get`. Traces showed two causes (28f7ea13).

- A retry for a holder that had left was passed to random routers for 16 hops. In a small mesh those are the same two routers, whose uplinks filled, so that they refused newcomers. A detour now has at most as many hops as the mesh has peers.
- A holder that had lost its neighbors took its own new mesh for the other side of a split, and waited beyond the call's time limit. It now waits only for a mesh that it saw while it was cut off.

| random scenarios | saved | with a late or failed `get` |
| --- | --- | --- |
| 002b095 | 99.2% | 0 of 24 |
| before | 96.3% | 7 of 24 |
| bounded detours | 99.4% | 5 of 72 |
| both rules | 99.5% | 0 of 72 |

Three tabs with short visits went from 74.6% to 87.7% saved, which is still below the 95.8% of 002b095. The rest was not traced.

In a small mesh with many busy feeds, a newcomer at once became a holder of thousands of versions, whose copies were ahead of its first values. It now defers them (d3b328c4). The p99 of the first value fell from 4,151 to 3,681 ms in one run, and from 10,383 to 5,899 ms in another.

## Large meshes

A first attempt that meets a crashed router costs the second until the retry. With three hops each way that is about one call in a hundred, so it sets the p99. A hedge on a second route (147856c0) doubles the first attempts, and is therefore limited to large meshes and short answers.

| 8,000 tabs | before | hedged |
| --- | --- | --- |
| by hash, p99 | 1,130 ms | 967 ms |
| by hash, p99.9 | 1,992 ms | 1,147 ms |
| by version, p99 | 1,411 ms | 1,217 ms |

This was not run at 150,000 tabs.

## Unconfirmed calls

A replica that knew a closer router than the root did stopped every confirmation. The confirmation now visits that router. In a reduced `spike`, unconfirmed calls by version fell only from 143 to 122 of about 4,860.

The others meet a root that is not yet caught up, or silent links. A former root could hand its standing as a witness to the next one. That was not built, because an error in it would confirm a wrong content.
