# Sources as one JSON document

## Problem

A browser and a native peer share a feed only if they derive the same descriptor and the same content bytes from a response.
Two implementations would drift, so the one in Go also runs as WebAssembly, where about 180 KB of the 900 KB limit was free.

## JSON parser

Size of a small program with `syscall/js`, SHA-256 and Ed25519, built with `-trimpath -ldflags='-s -w'`, in brotli KiB:

| added | size | over the base of 567 |
| --- | --- | --- |
| tidwall/gjson | 785 | 218 |
| valyala/fastjson | 645 | 78 |
| buger/jsonparser (chosen) | 582 | 15 |
| `math/big` | 607 | 40 |
| `time.Parse` | 590 | 23 |
| `net/url` | 586 | 19 |

I expected gjson to be the small one, but it imports `encoding/json`. The last three are replaced by short functions; a
property test compares the decimal and time conversions with the standard library.

jsonparser is lenient, and finds a key in a truncated document. So the whole response is parsed into a tree, with a depth limit
because each level is scanned again, and unsigned content is written anew from the tree. A fuzz test compares the result
with `encoding/json`. A second mistake: `jsonparser.GetString` and `GetInt` format their errors and link `fmt`, which the probe had
not called. The browser build found it at 65 KB, and `Get` with `ParseString` avoids it.

## Identity

Release 0.1.0 left URLs and the response layout out of the descriptor, since they hold credentials and differ between peers that
should share. That mixed the data of different endpoints; [feed-identity.md](feed-identity.md) has the replacement.

Every placeholder must appear in the feed's name, with a reserved character between neighbors. Otherwise `{a}-{b}` gives
("x-y", "z") and ("x", "y-z") one name, and a peer would show another wallet's balance.

## Ethereum reads

`eth_getBalance` has no block number, and a JSON-RPC batch is billed per call. One `eth_call` to Multicall3 returns the reads,
the block number, its timestamp and the chain id together. For nodes without the contract, the same call can carry generated
creation code that performs the reads and returns them. Both give the same content and the same feed. Creation code is limited to
49,152 bytes and its output to 24,576, at about 130 and 64 bytes per token balance, hence the limit of 256 addresses. Falling back
from one to the other automatically would double the requests of every new fetcher, so an empty result is an error that names the setting.
