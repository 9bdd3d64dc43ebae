//go:build !linux

package node

// createMarkerDirectory returns "", because the platform has no standard file system in memory.
func createMarkerDirectory() string { return "" }
