//go:build !unix || aix

package node

import "os"

// unlockFile leaves it to the close of file to release bbolt's lock.
func unlockFile(*os.File) error { return nil }
