# Rollback, and the page's own order of values

## The problem

`direct` mode is what an operator reaches for when the mesh misbehaves, and in 0.1.0 it failed in three ways:

- The documented cap, the provider's limit divided by the number of tabs, is 1,000 / 150,000. The file was refused whole, so tabs stayed in `mesh` mode.
- The stored version bounded every mode. After one wrong high version a tab paid for right answers and showed none of them.
- Polled leases had their own, longer rules: 15 s and 65 s where the core's were 11 s and 5 s.

## Fractional caps

The cap has to hold for the fleet, and the tabs do not coordinate. Requests of 150,000 tabs under a cap of 1/150, with a provider limit of 1,000 a minute:

| design | first minute | later minutes | how known |
| --- | --- | --- | --- |
| round up to 1 | 150,000 | 150,000 | arithmetic |
| token bucket, starting full | 150,000 | 0, then 150,000 in minute 151 | arithmetic |
| token bucket with a random initial level | 1,000, but 150,000 if the cap was set 150 minutes before the rollback | 1,000 | arithmetic |
| one token per period at a random phase, which an idle tab loses (chosen) | 1,024 | 1,022, 961, 1,009, 1,026 | simulated, 150,000 instances of `RequestCap` |

The whole part of a cap stays a sliding window, so integer caps are as hard as before. A poll uses only a token that was issued while it waited. The core
keeps one for a minute, because a tab has to hold it from volunteering until its request.

The page and the core each need the cap: the page is the only one that sees all requests, and a member without a token must not be ranked, or its refusals
would look like a failing provider. Two independent fractional caps in series would pass the product of their rates, so the page only counts the core's
requests against a fractional cap, and tells the core of its own.

Polling at a source's cap left nothing for `fetchDirect`, which confirms orders. Making it wait for a token would delay an order by up to a minute, so polls and the mesh
leave a tenth of the cap free instead.

## A faulty file

Keeping the last good file is right for a file that is missing or is not a JSON object: a host that answers with its HTML fallback must not send every tab to the provider.
In an object, a field is more likely a typing error made during an incident, so each one is read by itself. An invalid mode becomes `direct`, not `off`, which would
turn a typing error into an outage. An invalid cap keeps the previous one or becomes 1, since its author did not mean no cap.

## Leases and epochs without WebAssembly

| option | why not |
| --- | --- |
| run the core's `lease` package in the Worker for polls | rollback would depend on the module that may be the reason for it |
| simpler rules in TypeScript | that was 0.1.0 |
| port `lease` and `record.History`, and run one table in both languages (chosen) | about 400 lines exist twice |

The port is not enough for a value that the poller did not fetch. Its history is then empty, so by the core's rule a replica 35 s behind the mesh, without times, looks
like a restart after 5 s, and a quiet provider never overrules a peer's version that is one too high. `Contradiction` covers only that case. It waits for a sequence that will
catch up within a minute, and takes an unchanged answer after 20 s unless the contract requires a newer one. A replica that is stuck for over 20 s behind a peer's value,
for a source that declares no longest interval, cannot be told from a wrong peer; the provider wins.

The page counts its own epochs, because the core knows no polled value. Tabs of one browser can be in different epochs, so the highest stored key may be older than what another tab
has shown since. A reload therefore takes the content that was stored last if its version is higher, in the highest epoch.

Rows of 0.1.0 stay in the same database under their old ids, and are read as a floor. A new database would have needed a second connection for ever, and an upgrade
of the old one would block while a tab of 0.1.0 is open.

## Preflights

Chromium skips its preflight cache for every cache mode that bypasses the HTTP cache. Measured on real sockets in Chromium, a GET with a key header and a POST, in both modes, for 30 s:

| | preflights | requests |
| --- | --- | --- |
| `cache: 'no-store'` | 66 | 66 |
| `UncachedFetcher` | 6 | 68 |

A POST is never cached, so it needs no bypass. A GET uses the default mode once a response has shown that it cannot be reused, and a reusable one is discarded and requested again.
Where responses are cacheable, a `Cache-Control` request header bypasses the HTTP cache alone, if the preflight allows it. A query parameter would not help, because preflights are cached by URL.

Wrong guess: that a preflight's answer is the same for a whole origin. With one path that allowed the header and one that did not, every second request of the latter failed.
Firefox does not cache a preflight that allows the header through `*`.

## Shadow mode without versions

Two tabs that sample a changing value see different values, and 0.1.0 reported each as a mismatch. Only content that the provider keeps for longer than the mesh may take
can be compared. A feed that changes with every request now gives few events, and no false ones.
