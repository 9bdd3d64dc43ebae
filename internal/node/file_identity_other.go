//go:build !unix

package node

import "os"

func readFileIdentity(path string) (fileIdentity, error) {
	info, err := os.Stat(path)
	if err != nil {
		return fileIdentity{}, err
	}
	return fileIdentity{changedAt: info.ModTime()}, nil
}
