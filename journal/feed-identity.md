# The endpoint is part of a feed's identity

## Problem

In 0.1.0 a feed's id had no URL, body or response mapping, so that credentials stayed private and peers with different keys shared. One
developer's tab with the production namespace and a fixture URL then won elections, and every other tab showed its price as live.

## Options

| option | result |
| --- | --- |
| the host in the id | Misses `/fixtures/prices`, another currency in the query or the body, and another response path. |
| a hash of the expanded request | Separates everything, but a key per user, or a token that is renewed, gives every tab its own feed and its own bill. |
| compare the answers of two fetchers | Finds the difference only after it has been shown, and cannot tell which side is right. |
| a hash of the templates, with declared exceptions (chosen) | An undeclared key costs money, which the bill shows. Nothing undeclared can show wrong data. |

`Descriptor.Endpoint` has 12 bytes of a SHA-256 over the URL template or `endpointGroup`, the method, the body with sorted members, and the
parsed response mapping. Hashing the parsed form makes `"envelope"`, its written-out form and a Go value with a map one feed. A key that is
left in the URL is only hashed, which is safe unless it can be guessed. `localhost` remains one URL on all machines: a browser and a native
process have no common machine id.

## Relative URLs

The first plan resolved the URL before passing it to the core. That changes the argument of an application's `fetch`, which may prepend its
own origin. The bindings now pass the resolved URL as the `endpointGroup` and leave the request alone. Groups and URLs are one name space, so
a peer behind a proxy can name the others' URL as its group. Go refuses a relative URL without a group, so none is ever hashed.

## Two implementations

`direct` mode must work without WebAssembly, so it cannot ask the core whether a source is valid, and 0.1.0 checked only five keys there. A misspelled
`timing.period` failed at rollout. The rules are now ported, and `testdata/parsing-cases.json` holds both sides to the same refusals, the
same pairs of equal and different feeds, and the same readings. The page's own id uses FNV-1a, because WebCrypto is asynchronous and the id
never leaves the browser.

The types infer parameter names from literal templates. TypeScript has no partial inference, so `httpSource<Price>(...)` falls back to any names.

## Stored values

Every id changed. The native driver looks a missing record up under the id of 0.1.0, copies it, and marks it as taken. Without the mark a
staging source with the same key would start with production's value and version floor. The old entry stays, for a downgrade.

## Ethereum

Multicall3's `aggregate` replaces a revert's reason by "call failed", so the batch now uses `aggregate3`, and the deployless program returns a
success flag per call. The flag shares the length word: a third word per call would put 256 balances over the 24,576 bytes that a creation may return.

On Arbitrum the EVM's block number is the parent chain's, so dozens of blocks shared one version. A list of chain ids would miss every new
chain built on it. Each batch instead ends with `ArbSys.arbBlockNumber()`, allowed to fail. Where that address has a failing precompile, the call
burns 63/64 of the remaining gas, hence its position. On anvil with the real Multicall3 code and a limit of 25 million gas, 256 native and 256 token
balances succeed with nothing, with an invalid opcode, and with a program that returns a number at that address. No real Arbitrum node was contacted.

## Errors

Valid JSON that the mapping does not fit was a failure: the feed stayed `loading`, and was bought again every 6 s. It is now a rejection. The message
names the body's members but not their values, which could be private. Text that is not JSON stays a failure, because gateways send such pages during outages.

## Input

Of 48 variants of a peer configuration (encodings, line ends, pasted text), one gave a wrong result silently: a namespace with decomposed
accents forms a mesh of its own. Normalizing it would differ from a browser that has the same text, so it is refused, as are control characters.
