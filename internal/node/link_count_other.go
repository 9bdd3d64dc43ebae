//go:build !unix

package node

import "io/fs"

// hasLinks is true, because an open database cannot be deleted on Windows.
func hasLinks(fs.FileInfo) bool { return true }
