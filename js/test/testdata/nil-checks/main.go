// This program fails each nil check of two functions. While it panics, its stack is scanned and moved.
package main

import "runtime"

type node struct{ next *node }

//go:noinline
func growStack(depth int) int {
	var frame [128]int
	if depth == 0 {
		runtime.GC()
		return 1
	}
	frame[depth%len(frame)] = growStack(depth - 1)
	return frame[depth%len(frame)]
}

//go:noinline
func getNext(current *node) *node { return current.next }

//go:noinline
func walkList(first *node) *node { return getNext(getNext(first.next).next).next }

//go:noinline
func reportPanic(first *node, label *int) {
	defer func() { println(*label*growStack(200), recover() != nil) }()
	*label *= 2
	first = walkList(getNext(first.next).next)
}

func main() {
	var first *node
	for length := range 9 {
		reportPanic(first, &length)
		first = &node{first}
	}
	walkList(&node{&node{}})
}
