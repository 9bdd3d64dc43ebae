# Sortition: what the research says

## Problem

Up to 97,000 watchers of one feed must produce one paid request per update, with no coordinator, while 30% of them
may vanish in a minute. The budget is 1.5 requests per update and never more than 8 for one version.

## What others do

| system | rule | what it costs | why it does not carry over |
| --- | --- | --- | --- |
| Algorand | threshold on a hash, lowest hash wins | 26 expected proposals | total stake is known exactly, and a surplus proposal is free |
| Ethereum aggregators | hash modulo committee size / 16 | 16 aggregations | committee size is exact |
| Filecoin | Poisson wins, 5 expected | 0.7% empty epochs | total power is known |
| NORM, RFC 5401 | exponential timers with suppression | 2.2 to 6.9 responders | the first answer must reach everyone quickly; here it takes about 1 s |
| p2p-media-loader | lowest hash among a peer's neighbors | n / (d + 1) fetches | 29 fetches for 1,500 watchers at degree 50 |

Every one of them buys liveness with surplus winners, because a surplus winner costs them a message. It costs us money.

## Arithmetic

The number of tickets under a threshold is Poisson. With mean 1, 37% of rounds have no winner; redrawing until one
wins costs 1 / (1 - 1/e) = 1.58 requests, which is over budget with a perfect size estimate. With mean 0.5 the cost is
1.27, but one round in a hundred needs nine redraws, and a redraw must wait until an announcement could have reached
every watcher. Cost is linear in the error of the estimate: ten times too low is ten requests.

## Conclusions

1. A threshold alone cannot meet both the cost and the freshness promise. We build it anyway, as the baseline.
2. The hash should rank a small known set. The lottery that forms the set may be noisy if it only sends free messages.
3. The last content hash is not a sufficient seed. While content is unchanged it elects the same tab, so the ticket also
   covers the feed, the version and the attempt.
4. An unchanged response is paid too, so when to ask matters as much as who asks.

[election.md](election.md) has the measurements.
