//go:build unix

package node

import (
	"io/fs"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func readFileIdentity(path string) (fileIdentity, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return fileIdentity{}, err
	}
	return fileIdentity{inode: status.Ino, changedAt: time.Unix(status.Ctim.Unix())}, nil
}

// hasLinks reports whether the link count in info is above zero.
func hasLinks(info fs.FileInfo) bool {
	status, isKnown := info.Sys().(*syscall.Stat_t)
	return !isKnown || status.Nlink > 0
}
