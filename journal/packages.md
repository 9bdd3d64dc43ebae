# One package per protocol

## Problem

At 6a2397b `core.Peer` had 792 methods in 17,735 lines, and 31 of its 55 pairs of subsystems called each other. Two people could not change delivery and joining at once,
and any method could assign any field. The split had to preserve behavior exactly, while the rules on wrong answers were being rewritten in the same files.

## How the code was moved

| option | result |
| --- | --- |
| By hand, one person per package, with forwarding methods meanwhile | Not tried. It was estimated at three hours for five people, during which nobody else could edit those files. |
| **A throwaway generator on `go/types`** | Chosen. A table assigned each declaration and each field of `Peer` and `feed` to a package. The generator rewrote selectors, exported what crossed a boundary, and derived each `Handler` from the calls to later packages. |

Being repeatable mattered most. Each of the seven commits is the generator's output for one more layer, and unfinished branches were ported by running it on them.

Its first report listed about 60 declarations that read a later package's fields. Most were in the wrong file. The rest needed a decision (17ff0e4, 7f74728):

- The root's state had three owners. Its replicas are in `replication`, and its probes and calls for volunteers in `fetch`.
- `publish.go` was assigned to `delivery`, but its fetcher's half reads the election. Moving that half to `fetch` cut delivery's `Handler` from about 30 methods to 11.
- Adding, opening and scheduling a feed were needed by every layer, so they are methods of `feed.Table`.

## State per feed

| option | cost |
| --- | --- |
| One map per package | A lookup in every call. Rejected by reasoning. |
| One struct per package, with pointers to the earlier ones | About 140 bytes more per feed, in a simulator that is bound by cache misses. Rejected by reasoning. |
| **A chain of embedded structs** | One allocation. Conversion to an earlier layer is free, and to a later one is a type assertion on `Owner`. |
| The chain with an `unsafe` cast | No assertion, but one wrong allocation would corrupt memory. Not needed. |

## Checks

Against 182ec8e, each of 7f74728 and the seven extractions (75a2ca1 to 5ceb148) has identical traces in 12 scenarios at 60 tabs, and identical effect digests in 6,028 of 6,030 test networks.
The other two belong to tests that iterate over a map, and also differ between runs of the parent. One test failed in all of these commits, the parent too, for an unrelated change of an event.

Simulator CPU, `peak` at 3,000 tabs, alternating runs on an idle 32-core machine, against 182ec8e:

| | runs | CPU, median (range) | ratio |
| --- | --- | --- | --- |
| 5ceb148, the move alone, 2 workers | 3 | 90.1 s (84.6 to 95.5) to 95.5 s (88.3 to 98.8) | 1.06 |
| 3ff1221, with the prefetch below and the five rules, 8 workers | 6 | 126.4 s (117.4 to 127.5) to 124.8 s (121.8 to 126.0) | 0.99; 1.04 in elapsed time |

## What went wrong

- **A nil receiver does not survive promotion.** Tests called `FindVersion`, which accepts nil, on a nil outer `Feed`, and Go panics before it reaches the method. The traces were equal, so the move landed before the digests had run,
  and the core's tests panic from fe6fde5 until c56c92f. The digests above were taken with those calls converted by `replication.FeedOf`. No product code had such a call.
- **The prefetcher waited for its own prefetch.** Converted literally, it read `Owner` to find the struct that it was to load. `FeedOf` had 4% of the profile. It now loads from the inner pointer, with the outer size.
- **"A parent's link is never closed" is not an invariant.** Six scenarios broke it at once: the repair budget delays a change of parent on purpose.
- The zero `Status` is live, and an unsubscribed feed had it. f28b0c8 ends that, so its trace of `outage` differs from its parent's; the other eleven are equal.

## What remains

No package assigns another's fields, but many are still read directly, and some are exported only for tests. Tests that need a mesh are external test packages on `coretest`, because that imports `core`.
`network`'s `Handler` is the largest, with about 25 methods. Those numbers should only fall.
