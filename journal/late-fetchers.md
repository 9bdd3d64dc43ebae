# Late fetchers

All figures are **simulated**, from one run each, in ms.

## Problem and limit

At 150,000 tabs, a late request or a fallback was [half of the slowest 1%](where-the-time-goes.md) of prices. The limit is a request at the due time for every version whose fetcher is alive at that time.

We logged each request that found a new version, with the members ahead of its sender and what had become of them (8,000 tabs, 300 price feeds):

| why a version's request was over 250 late | % of versions |
| --- | --- |
| the first request came too early, by the estimate of the provider's clock | 1 to 2.5, and 17 in new feeds |
| the provider's TCP tail | about 2 |
| the first member had resigned, or the members' lists differed | 0.3 to 1.4, most in a young mesh |
| the first member had crashed | about 0.5 |

The first belongs to the [schedule](scheduling.md). The last two cost a step, which was 400 to 800, because a message between two members crossed about four links.

## Options

| option | result |
| --- | --- |
| A shorter step on the same routes | Not built: an announcement that arrives after the step is a second request. |
| **Messages through the root**, which has a link to every member | Prices 520 / 1,203 to 505 / 1,161 (p50 / p99), and 1.038 to 1.023 requests per update. A tab gets half the result packets. Chosen, with one copy on its own route, and own routes for all once a copy is missed. |
| **The first member reports that it is ready**, about a second before the due time, and the steps of silent members pass before that time | 509 / 1,126. Lateness by members fell from about 1.2% of the versions to 0.15%. Chosen for feeds with 32 watchers or more. |
| The same, without ranking a member by its report | 1.062 requests per update in a young mesh against 1.036: members whose lists differed each went first. |
| Links between the members of the feeds that have two fetchers | With 20% of the fetchers crashing, a p99 of 15,327 in its one run: the other feeds keep the long step. |
| **Links between the members of all timed feeds with 32 watchers or more**, and a step of 1.25 round trips | The wait after one crash fell from 700 to 1,100 to quartiles of 537, 567 and 737, for 0.2 links per tab and 13 dials per tab-hour (4,000 tabs, 100 feeds). Chosen. |

A member now stays for 20 minutes, not 4, because each new one dials the root, the members and up to 20 relays. We did not measure that by itself.

## What stands in the way

With a fifth of the fetchers crashing all the time, the p99 of prices did not improve: 2,513 before the links and 2,871 with them, in runs that vary by more than that. It consists of versions with three crashes in a row, after which the
[ledger](ledger.md) spaces requests by 1.5 s and more, and the shortlist has few members left.
