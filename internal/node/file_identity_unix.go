//go:build unix

package node

import (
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
