//go:build !linux

package sim

// ReserveHugePages has an effect only on Linux.
func ReserveHugePages(int64) {}
