//go:build !unix

package node

import (
	"io/fs"
	"os"
)

func readFileIdentity(path string) (fileIdentity, error) {
	info, err := os.Stat(path)
	if err != nil {
		return fileIdentity{}, err
	}
	return fileIdentity{changedAt: info.ModTime()}, nil
}

// hasLinks is true, because an open database cannot be deleted on Windows.
func hasLinks(fs.FileInfo) bool { return true }
