// Package tree places a feed's watchers in a wide tree, each at the earliest free slot.
//
// A slot is the time, counted from when the first copy from the fetcher arrives, at which a
// new child of some peer would get it. Each peer reports its subtree's size, mean
// arrival time and earliest slot to its parent. A search follows those reports.
//
// Invariant: a search never enters the subtree of the peer that started it, so
// a placement closes no loop. Children are kept heaviest first, which is the order of sending.
// A peer near the top passes up a bounded number of light searches per second.
package tree
