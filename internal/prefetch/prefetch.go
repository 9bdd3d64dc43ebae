// Package prefetch starts to load memory into the processor's cache, and returns without waiting for it.
// Its functions accept nil and change no result. They do nothing on architectures other than amd64.
package prefetch

import "unsafe"

// Value loads *pointer.
func Value[T any](pointer *T) {
	if pointer != nil {
		load(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer))
	}
}

// Slice loads the elements of slice, up to maxByteCount bytes.
func Slice[T any](slice []T) {
	const maxByteCount = 2048
	if len(slice) > 0 {
		load(unsafe.Pointer(&slice[0]), min(uintptr(len(slice))*unsafe.Sizeof(slice[0]), maxByteCount))
	}
}

// Appendable loads the elements of slice, and the memory of up to count more.
func Appendable[T any](slice []T, count int) { Slice(slice[:min(len(slice)+count, cap(slice))]) }

// Outer loads the value of type T that starts with *first, without reading first to find it.
func Outer[T, F any](first *F) {
	if first != nil {
		load(unsafe.Pointer(first), unsafe.Sizeof(*new(T)))
	}
}
