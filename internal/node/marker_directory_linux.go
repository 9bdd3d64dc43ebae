package node

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// createMarkerDirectory returns a directory in memory that only this user can access, or "" if there is none.
func createMarkerDirectory() string {
	path := "/dev/shm/fetchmesh-" + strconv.Itoa(os.Geteuid())
	// The checks below cover every failure, and a path that another user has created.
	_ = os.Mkdir(path, 0o700)
	var status unix.Stat_t
	if unix.Lstat(path, &status) != nil || status.Mode&(unix.S_IFMT|0o777) != unix.S_IFDIR|0o700 || int(status.Uid) != os.Geteuid() {
		return ""
	}
	var fileSystem unix.Statfs_t
	if unix.Statfs(path, &fileSystem) != nil || fileSystem.Type != unix.TMPFS_MAGIC {
		return ""
	}
	return path
}
