package sim

import (
	"runtime"
	"runtime/debug"
	"syscall"
)

const reservationBlockBytes = 256 << 20

// ReserveHugePages asks Linux to back the next heapBytes of the Go heap with
// transparent huge pages, which most distributions enable only on request. It
// commits no memory. Tabs are visited in an order that misses the TLB on almost
// every access; journal/simulator.md has the gain.
func ReserveHugePages(heapBytes int64) {
	var info syscall.Sysinfo_t
	if syscall.Sysinfo(&info) != nil {
		return
	}
	// The advice stays on the address range after the collector has freed the blocks.
	var blocks [][]byte
	for range min(heapBytes, int64(info.Totalram)*int64(info.Unit)) / reservationBlockBytes {
		blocks = append(blocks, make([]byte, reservationBlockBytes))
		if syscall.Madvise(blocks[len(blocks)-1], syscall.MADV_HUGEPAGE) != nil {
			break
		}
	}
	runtime.KeepAlive(blocks)
	debug.FreeOSMemory()
}
