# A response counts only if it came from the provider now

## The problem

Field reports (F1, F3, F8) and two older cases (web-8, retest-4) had one cause: the library assumed that `cache: 'no-store'` defeats every cache, and dated a response by its request.

- A network-first service worker answered from Cache Storage with HTTP 200. One refused visitor took a mesh back by 77 s, marked live. In an outage the next user saw the previous one's data for 35 s, and `fetchDirect` returned a value 40 s old. A precached `mesh.json` hid `off`.
- A source's `fetch` could override the cache mode. The detection for that (an accessor on `init.cache`) had two holes, and refused every response until `load` after Back.
- A CDN's copy with `s-maxage=20` was outdated but live for 42 of 60 s, because CORS hid its `Age`.

## What a page can observe

Measured with a real service worker in Chromium 156 and Firefox 153, which agree with the Fetch standard and with each other, except in the last two rows.

| observation | result |
| --- | --- |
| `response.url` of a response from Cache Storage | the URL of the request that stored it, also with `ignoreSearch` |
| `response.url` of a `new Response` | the URL of the current request |
| `response.type` of a `new Response` for another origin | `basic`, where the network's is `cors` |
| `Date` of a `new Response` | absent, unless the service worker has copied it |
| Resource Timing | Chromium has `deliveryType: 'cache-storage'` only for the page's origin; Firefox has nothing |
| `navigator.serviceWorker` in a Worker | absent in Chromium, although the Worker is controlled |

## Options for caches in the browser

| option | verdict |
| --- | --- |
| Bypass the service worker | `fetch` has no such option (w3c/ServiceWorker#1026). A sandboxed frame or a `data:` Worker has the origin `null`, which loses cookies and keys that are bound to an origin, and needs a wider CSP. Neither helps a source's `fetch`. It is the last resort for `mesh.json` |
| A nonce in the fragment | It leaves the request as it is, but a lookup ignores fragments and `response.url` drops them. The stored key keeps it, which serves providers that refuse the query |
| Only delete the copies in Cache Storage before each request | It changes no request, but proves nothing: it misses POST responses under other keys, IndexedDB, the HTTP cache, and another user's overlapping request |
| A nonce in the query of every request | Sound, but every page would lose the preflight cache and the provider's CDN, also those that have no such cache |
| **A nonce in the query where something can intercept, checked in `response.url`** | Chosen. Pages without a service worker or a `fetch` option send the same requests as before |

The Worker hands its requests to the page once the origin has any registration. That needs no second copy of the rule's state, and covers a service worker whose scope has the Worker's script but not the page.

## Providers that refuse the nonce

Binance answers an unknown parameter with HTTP 400 (ccxt/ccxt#3278, #8450), and a signed URL gets 403. The first design had only an opt-out, `cacheBusting: false`. It would have stopped such a source on every site with any
service worker, even one for push messages, and only for returning visitors. So a refusal is repeated once with the declared URL, and counted as a paid request. That response counts only if no cache can have had a copy:

| between the page and the network | condition |
| --- | --- |
| a `fetch` option or a service worker | its headers let the HTTP cache reuse nothing |
| a service worker, GET | it has the request's URL, and Cache Storage had no copy before or after. Or Cache Storage has an entry whose key has this request's nonce in its fragment, and that entry is the answer |
| a service worker, POST | never |

The option remains, because the repetition costs a request per page and path, and because a refusal without CORS headers looks like an outage. Repeating after a network error too would double the load on a provider that throttles.

## CDNs

The page cannot bypass a CDN, whose cache key may ignore the query. Header parsing therefore gives one upper bound on the age: `Age` + 1 s, or without `Age` the shared lifetime plus the larger of `stale-while-revalidate` and `stale-if-error`.
Native peers use the same bound, although RFC 9111 requires `Age` on a hit, so that a cache that omits it costs time and not a wrong value. `Date` cannot lower the bound, because some caches send the current one.
The cost is that an origin that sends `max-age=60` with no cache in front counts as 60 s old until it sends `Age: 0`. `doctor` says so.

`Expires` without `Age` gives no bound. `Expires` minus `Date` is the lifetime only if the cache keeps `Date`; with a replaced one, a copy of 60 s would be live in its last 5 s. So only an `Expires` that is certainly past counts as none.
"Past" is by `Date` or by a year before 2025, and never by the device's clock.

A targeted field (RFC 9213) applies in some caches only, and so does a semicolon between directives, so each can only lengthen the bound. Both were missed at first, as was a directive's name inside a quoted list.

Heuristic freshness is not counted. A tenth of the time since `Last-Modified` is Apache's default, and no bound: CDNs apply a configured default lifetime to a response that states none. Counting it would make
every untimed file on a plain static server stale after 50 s without a change, and would still miss those CDNs. Reasoned.

## What was wrong with the first rule

Independent tests in Chromium and Firefox broke it in six ways.

| find | the mistake | now |
| --- | --- | --- |
| A source at `/api?action=price` deleted the application's saved reports and a draft | Deleting every entry for the path was both the way to reach the network and, without a nonce, the proof. A path does not identify the library's entries | Only keys with a nonce are deleted, and deletion proves nothing |
| BTC was live with ETH's content | After the deletion any response for the path counted, as "recent". The overlapping request was known, but not that it can be another feed's | The conditions above |
| The next user got the previous one's response from the HTTP cache | Only a `fetch` option was thought to drop the cache mode. `fetch(request.url)` in a service worker does too | One condition for both. It also refuses a harmless service worker before a provider that refuses the nonce and sends a lifetime, until `cacheBusting` is false |
| The same from a service worker's own store, with copied headers | It was called undecidable, but the copied `Date` is old | `Date` must agree with the reference clock within 2.5 s |
| A copy under `Expires` was live for all 18 s measured | Only `Cache-Control` was read | Above |
| `off` did not arrive in three set-ups | Refusing a response is safe for a source, which shows stale. For `mesh.json` it keeps the old mode | Below |

It also refused too much: `fetchDirect` ignored times that prove a cacheable response current. It now applies the lease's bound from the contract.

Options for a provider that refuses the nonce, without deletion:

| option | verdict |
| --- | --- |
| Refuse whenever Cache Storage has a copy | Sound, but a network-first service worker stores every response, so the feed is never live. Reasoned |
| Accept a response that differs from the copy seen before the request | It refuses unchanged content, and accepts an earlier request that the service worker completes in the background. Reasoned |
| **A nonce in the fragment, found in the stored key** | Chosen. Both browsers keep it. Network-first, cache-first and stale-while-revalidate all stay live |

A cache-first service worker reaches the network only once the previous entry is gone, so the library's own entry is deleted before each request. A Web Lock keeps that from removing another request's proof, or the copy that has just answered it.
If the entry for the URL was the application's, the service worker replaces it with the library's response. That one gets another marker and is never deleted, so the application keeps its offline copy.
Cache Storage has no conditional delete: an entry for the same URL that is stored in the milliseconds between listing and deleting would go too.

## mesh.json

A nonce on every read would take the file off every CDN, so it is added once a response's headers allow a copy older than the interval. The application's precache may not be deleted, so a precache by path needs another route.
A percent-encoded letter names the same file for a server, and another for `caches.match`; it needs no CORS or CSP. A `data:` Worker passes every service worker, but needs both. So they are tried in that order.
A service worker that only adds headers constructs every response, and refusing those was a regression. They count as the last resort, except for a text that the server has been seen to replace, which would undo `off` in an outage.

## Wrong guesses

- That a remembered refusal could be dropped at each request and restored by its success. Concurrent requests to one path then each sent the nonce again.
- That every 4xx could be a refusal of the nonce. One with `Retry-After` was repeated at once, which an older test caught.

## What remains

These executions look the same to a page as a correct one:

- A service worker ignores the query, and constructs a same-origin response from a copy whose `Date` is under 2.5 s old.
- The provider refuses the nonce, and a service worker keeps its responses under the key of another path, or forces the HTTP cache.
- A `fetch` option ignores the query and constructs its response.
- A CDN keeps a copy longer than its headers state, with `Age` hidden. `doctor` reports that.
