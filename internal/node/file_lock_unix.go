//go:build unix && !aix

package node

import (
	"os"

	"golang.org/x/sys/unix"
)

// unlockFile releases bbolt's lock, which a mapping of file keeps after the descriptor is closed.
func unlockFile(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_UN) }
