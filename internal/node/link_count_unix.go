//go:build unix

package node

import (
	"io/fs"
	"syscall"
)

// hasLinks reports whether the link count in info is above zero.
func hasLinks(info fs.FileInfo) bool {
	status, isKnown := info.Sys().(*syscall.Stat_t)
	return !isKnown || status.Nlink > 0
}
