# Centrifugo as a baseline

## Problem

A site that can run a server should see what the mesh costs it in time. Centrifugo's published figures are from one data center, without the 80 ms and 2% loss of our scenarios.

## Options

| option | verdict |
| --- | --- |
| the Centrifugo binary, with `netem` | It needs root and a separate install, and its TCP would differ from the model that every other row uses. Not built. |
| the engine in virtual time, on a custom transport | That leaves out its WebSocket handler and its CPU time, so it would measure only our model. Not built. |
| **the engine with real WebSockets, and the model's delay added to each receipt** | chosen: the server's own time counts, and the delay and the loss are those of a fetcher's connection to the provider |

The first run failed because the engine allows 128 channels per client by default, and the busiest tab of `peak` watches 200 feeds.

## Result

With 5,000 tabs prices take 85 / 446 ms. The server adds about 5 ms to the 80 of the path, and the p99 is one retransmission: 2% of the segments lose 360 ms.
The mesh takes 289 / 560 ms from the fetch, in three to four hops. Its p99 is only a quarter higher, because a standby parent hides most single losses. A server would also have to fetch, which takes the mesh 140 ms at the median.
