# The lease rule in direct mode

## Problem

`direct` mode must work without WebAssembly, so `js/src/lease` repeats `internal/core/lease`. The written cases compared the two only where someone had thought of a case.

## Comparison

Both now replay `testdata/lease/sequences.json`, which Go generates from seeds. Of 3,000 further sequences of 30 responses, 3 differed at first. All three were one gap in Go: with a hint, `maxLagMs` and no publish time,
a version stayed live beyond `maxIntervalMs`. The page's limit from the first receipt had covered it. After the fix none differs by over 2 ms. The sequences have no batches, which each side tests by itself.

## Older items of a batch

An item below a known version refuted its batch for 2 minutes, and only if several did. Now one does, with no limit, until it returns, an epoch withdraws it, or a response proves to be later.

The first version let a sibling that had passed its *stored* version be that proof. Two tests of a replica that advances while it lags then showed live. A stored version only shows what some replica once answered, so in `direct` mode it now proves nothing.
The cost: if a provider takes back a quiet item without publish times while the page is closed, its siblings are stale until that item changes.

Dropping the bound from an item's previous version, which Go does not have, broke the test of a quiet batch whose other items were updated later. It stays.

## Polling before a lease ends

A 4 s poll can straddle the end of a block's lease. The next poll moves forward only if the last answer came within the next version's jitter. Moving it whenever a lease was short would make every lagging provider cost more.
