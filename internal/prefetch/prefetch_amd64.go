package prefetch

import "unsafe"

//go:noescape
func load(address unsafe.Pointer, byteCount uintptr)
