# Batches in sources and drivers

## Problem

Five watchlists cost one request per distinct feed and period, and in `direct` mode one per tab, feed and period: more than an application that polls a list by hand.

## The declaration

| question | chosen | rejected, and why |
| --- | --- | --- |
| the list in a URL | the parameter's placeholder and a `separator`; `&ids[]=` gives Hermes' repeated key | a `style` of comma or repeat: two mechanisms, and none for a list in the path |
| the list in a body | the innermost array element with the placeholder is repeated | a path to the array: it cannot express `[{"symbol": "{id}"}]` |
| an item in an array | `items` and `itemKey` reduce the array to one element, so `response` is as without `batch` | a selector in the path syntax changes existing paths; the index in the request is wrong as soon as the provider omits an unknown id |
| allowed values | a list, or a sequence of classes with quantifiers, matched in time proportional to pattern times value | the package `regexp` (not measured; the download has little room); backtracking, because peers choose the values |
| a value with the separator | refused | escaping: a server decodes `%2C` before it splits |
| the allow list and identity | part of the feed id, so all members of a group accept the same items | outside it: a feed that only a new release allows would be stale whenever an old tab wins |
| gas | one limit for the `eth_call` | a limit per call: Multicall3 has none |

## Within a tab

Each feed keeps its own poller. The one that is due also requests the siblings that fit, earliest due time first, and all restart their intervals together.
Requests are then always full and no group has to be repacked when feeds leave. Fixed groups would have needed that.

| five Chromium processes in `direct` mode, 29 feeds each, real sockets, one run | requests per 3 s period |
| --- | --- |
| one request per feed (computed) | 145 |
| CoinGecko-shaped server | 4.95 |
| anvil with Multicall3, one reverting call per tab | 5.00 |

A provider can refuse a whole request for one value. Halving finds it among 32 feeds in at most 11 requests (fake clock), and it is then retried alone.

## In the mesh

A peer names a feed to its group by one parameter: the value, or a call's address and data. The fetcher rebuilds the feed from its own declaration by the code that
subscribes, and the core compares the ids, so there is no second list of checks. The core's limit counts feeds and Multicall3's counts calls, so `balances` feeds
are grouped by their number of addresses, rounded up to a power of two.

`e2e/batches.test.ts`: five Chromium processes, 100 distinct feeds and one that fails, real sockets, one run each on a loaded 32-core machine.

| requests per period | CoinGecko-shaped | anvil with Multicall3 |
| --- | --- | --- |
| without `batch`, 3 s period | 99.3 | 119.7 |
| with `batch`, 3 s period | 2.99 | 4.04 |
| the same on 2 cores | 2.98 | 3.85 |
| 12 s period, tabs subscribing 2 s apart | 2.99 | 4.47 |

Feeds were live 100% of the time, except for 97.9% in the last anvil run. A tab that joined running groups had all 28 first values after 0.23 to 0.54 s; the first tab
had its coins after 1.5 s. Three groups serve the 100 feeds, so with five tabs `direct` mode (5 per period) costs little more: the mesh gains as tabs are added.

## Download

With batches, trees and routers together the download was 1,011 KB.

| change | gain with brotli | kept |
| --- | --- | --- |
| inlining only in the runtime, `crypto`, `math` and `encoding/binary`; speed not measured | 9 KB | yes |
| other packages' function names cut to the package, and no type arguments | 10 KB, after the above | yes |
| no function names at all | 31 KB in place of those 10 | no: a panic would name nothing |
| a minified `index.js` | 12 KB | no: an application's bundler does that |

## Wrong guesses

- Every `response.error` but a rate limit first started a bisection. An outage or an expired key would then double the requests of one poll per feed. Now only an error that names something unknown or invalid does.
- The caps first granted all free tokens and then started the polls. A batch would have used one token per feed, so each poll now starts, and cancels its siblings' waits, before the next token is granted.
