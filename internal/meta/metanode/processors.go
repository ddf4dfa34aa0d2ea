package metanode

import (
	"os"
	"runtime"
)

// ReserveProcessorsForDiskReads doubles GOMAXPROCS, unless the environment sets it. The node must
// have its process to itself.
//
// A goroutine keeps its processor during a system call until the runtime's monitor takes it away,
// which is about as long as an SSD needs for a read. With one processor for each core, a member
// whose index exceeds its memory runs out of processors while half of its cores are idle.
func ReserveProcessorsForDiskReads() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(2 * runtime.GOMAXPROCS(0))
	}
}
