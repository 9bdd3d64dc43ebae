# Reading UTC from Date headers

## Problem

A lease needs an upper bound on UTC from neither the provider nor the device. The only time that a static page can read without CORS is the `Date` of its own origin.
It counts whole seconds, and each millisecond of the bound's excess is lost from every lease. A prototype with a bound 1 s ahead had 0.28% of stale time in `peak`, against 0.03% at 0.3 s.

## Narrowing

| option | excess over UTC | requests |
| --- | --- | --- |
| one response | up to 1 s plus half a round trip | 1 |
| responses at arbitrary times, such as those of `mesh.json` | falls as 1/n (reasoned) | about 8 for 125 ms, over 4 minutes, and only with that file |
| **each request timed to arrive as the second changes**, by the middle of the bounds | a mean of 143 ms at a round trip of 160 ms (simulated, 10 phases) | 4, in about 2 s |

A series ends within 200 ms of the round trip. An origin that took 3.5 s during a page's first 20 s thus left a healthy feed 16% live for 10 minutes, so a series that ends wider than 0.5 s is repeated after 5 s, then 10 s, and so on.

The first sample already gives a lease, and runs beside the first poll. With equal round trips the first live value came at 160 ms with and without the clock (simulated).
A polled lease is evaluated when it is read, so later samples lengthen it with no further paid request.

## Age

The first design added `Age` to `Date`, as RFC 9111 does. That is right for a cache that keeps the stored `Date`, as [Varnish 4 does](https://ronwilliams.io/posts/rfc7231-compliant-http-date-headers/).
[Cloudflare sends the current `Date` with an `Age` of a day](https://kevincox.ca/2022/02/18/cloudflare-age-header/), so every feed of such a site would have been stale for good. Ignoring `Age` is unsafe on the first kind.

| way to tell the two apart | verdict (reasoned) |
| --- | --- |
| watch whether `Date` advances | takes about 3 s, because two edge servers can hold copies that are a second apart |
| ask the device's clock | it is what the reference replaces |
| a unique query or path | many CDNs ignore the query, and a site that rewrites every path to `index.html` answers from the cache again |
| **repeat the request as `OPTIONS`**, which no cache stores | one round trip. If that refutes `Date` plus `Age`, the other samples are `HEAD` again, so the origin sees one such request per page |

A response with `Age` is still a sample, as wide as both readings.

We guessed that a cache which keeps `Date` always sends `Age`. An independent test with one that does not showed a 60 s old copy as live. A `Cache-Control` that allows a shared copy now counts like `Age`.
Bisection could not notice the stored `Date` either, because all its samples then fall within one second. A series now ends only after `Date` has advanced, which costs a fifth request in about one series of eight (reasoned).

## Which URL

The page's own path exists, and needs no option. Its query is left out, because it can hold a one-time token. The module's URL was rejected: `direct` mode must work when that file is blocked.
`/favicon.ico` is often missing. The cost is a rendering for each `HEAD` of a page that a server renders, which `clockUrl` avoids.

A service worker that serves the page's path from its cache, or fails every method but `GET`, kept feeds stale. After a failure under a service worker the page therefore uses `GET` on a path that has no route.

A native peer with `clockUrl` at first fell back to a tracker. One refused connection then gave a third party's wrong clock 10 minutes, so a configured URL now excludes the trackers.
Trying silent servers in turn also delayed private feeds by 5 to 10 s; the system clock now stands in after 2 s.

A page without a `Date` fails closed. Falling back to its wall clock would bring back every case of a slow device behind a lagging node, silently. A native peer does fall back, with a warning, because servers usually run NTP; it does so only while no server has answered since its start or last sleep.

## Limit

A server that refreshes its `Date` on an unaligned timer sends one that is up to a second old, and bisection then ends that much too low. That is within the assumption that the origin's clock is UTC to a second.
A stored `Date` with neither `Age` nor a cacheable `Cache-Control` is believed until it fails to advance, for about 2 s of a page, or of each series of a native peer.
