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
| Bypass the service worker | `fetch` has no such option (w3c/ServiceWorker#1026). A sandboxed frame or a `data:` Worker has the origin `null`, which loses cookies and keys that are bound to an origin, and needs a wider CSP. Neither helps a source's `fetch`. Reasoned |
| A nonce in the fragment | It leaves the request as it is, but Cache Storage ignores fragments and `response.url` drops them. Reasoned |
| Only delete the copies in Cache Storage before each request | It changes no request, but proves nothing: it misses POST responses under other keys, IndexedDB, the HTTP cache, and another user's overlapping request |
| A nonce in the query of every request | Sound, but every page would lose the preflight cache and the provider's CDN, also those that have no such cache |
| **A nonce in the query where something can intercept, checked in `response.url`** | Chosen. Pages without a service worker or a `fetch` option send the same requests as before |

Deleting the copies stays as a second step, for availability: without it a cache-first service worker with `ignoreSearch` is refused for ever, so `off` never arrives, and one without an expiry stores a response per poll.
It takes 1 to 3 ms with up to 500 stored responses, and 12 ms with 2,000 (Chromium; Firefox 1 to 2 ms).

The Worker hands its requests to the page once the origin has any registration. That needs no second copy of the rule's state, and covers a service worker whose scope has the Worker's script but not the page.

## Providers that refuse the nonce

Binance answers an unknown parameter with HTTP 400 (ccxt/ccxt#3278, #8450), and a signed URL gets 403. The first design had only an opt-out, `cacheBusting: false`. It would have stopped such a source on every site with any
service worker, even one for push messages, and only for returning visitors. So a refusal is repeated once with the declared URL, and counted as a paid request. That response counts only if no cache can have had a copy:

| between the page and the network | condition |
| --- | --- |
| a `fetch` option | its headers let the HTTP cache reuse nothing |
| a service worker, public GET | the copies were deleted first. The answer can still be that of a request that overlapped this one |
| a service worker, private GET | Cache Storage had no copy before or after |
| a service worker, POST | never |

The option remains, because the repetition costs a request per page and path, and because a refusal without CORS headers looks like an outage. Repeating after a network error too would double the load on a provider that throttles.

## CDNs

The page cannot bypass a CDN, whose cache key may ignore the query. Header parsing therefore gives one upper bound on the age: `Age` + 1 s, or without `Age` the shared lifetime plus the larger of `stale-while-revalidate` and `stale-if-error`.
Native peers use the same bound, although RFC 9111 requires `Age` on a hit, so that a cache that omits it costs time and not a wrong value. `Date` cannot lower the bound, because some caches send the current one.
The cost is that an origin that sends `max-age=60` with no cache in front counts as 60 s old until it sends `Age: 0`. `doctor` says so.

`mesh.json` is accepted at any age. Its copy expires, and refusing it would keep `off` from arriving at all.

## Wrong guesses

- That a remembered refusal could be dropped at each request and restored by its success. Concurrent requests to one path then each sent the nonce again.
- That every 4xx could be a refusal of the nonce. One with `Retry-After` was repeated at once, which an older test caught.

## What remains

Three executions look the same to a page as a correct one: a service worker that ignores the query and constructs a same-origin response with a copied `Date`; a `fetch` option that ignores the query and constructs its response;
and a CDN that keeps a copy longer than `Cache-Control` says, with `Age` hidden. `doctor` reports the last.
