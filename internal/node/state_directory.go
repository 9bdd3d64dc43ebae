package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fetchmesh/fetchmesh/internal/writelog"
)

// stateDirectory is the directory that a path named at the peer's start.
//
// Invariant: a peer creates and removes files only in the directory whose database it has locked. The path may
// come to name another peer's directory, and so may this one if its files are deleted.
type stateDirectory struct {
	*os.Root
	// lock is the open databaseName, or nil until that is locked.
	lock *os.File
}

// openStateDirectory creates the directory at path, durably, unless it exists.
func openStateDirectory(path string) (*stateDirectory, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	var changedPaths []string
	for missing := path; missing != filepath.Dir(missing); missing = filepath.Dir(missing) {
		if _, err := os.Stat(missing); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		changedPaths = append(changedPaths, filepath.Dir(missing))
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	for _, changed := range changedPaths {
		if err := writelog.SyncDirectory(os.Open, changed); err != nil {
			return nil, err
		}
	}
	root, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	return &stateDirectory{Root: root}, nil
}

// hasFile reports whether the open file still has its name in the directory.
func (d *stateDirectory) hasFile(file *os.File) bool {
	opened, openedErr := file.Stat()
	named, namedErr := d.Stat(filepath.Base(file.Name()))
	return openedErr == nil && namedErr == nil && os.SameFile(opened, named)
}

// checkLock returns an error if another peer can have started in the directory.
func (d *stateDirectory) checkLock() error {
	if d.lock != nil && !d.hasFile(d.lock) {
		return fmt.Errorf("%s: %w", databaseName, errFileDeleted)
	}
	return nil
}

// isDeleted reports whether the open file has no name any more. Some file systems report no links for every file, so the directory must not have it either.
func (d *stateDirectory) isDeleted(file *os.File) bool {
	opened, err := file.Stat()
	return err == nil && !hasLinks(opened) && !d.hasFile(file)
}
