package writelog

import (
	"os"
	"syscall"
)

// syncData omits the modification time, which would cost a commit of the file system's journal.
func syncData(file *os.File) error {
	return os.NewSyscallError("fdatasync", syscall.Fdatasync(int(file.Fd())))
}
