//go:build !linux

package writelog

import "os"

func syncData(file *os.File) error { return file.Sync() }
