package sim

import "unsafe"

// prefetch starts to load byteCount bytes at address into the cache. It never faults.
//
//go:noescape
func prefetch(address unsafe.Pointer, byteCount uintptr)
