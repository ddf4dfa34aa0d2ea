// Package hugepages backs the Go heap with transparent huge pages on a kernel that grants them only
// on request. The result equals that of the kernel setting "always". It saves a gateway a tenth of
// its CPU time, in page faults and address translation (journal/gateway-cpu.md). A data node's direct
// reads need fewer segments, which raised a virtual disk's read throughput by 50% (journal/cold-reads.md).
package hugepages

import (
	"os"
	"runtime"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// chunkSize is far below the memory of any machine, which the kernel's overcommit check compares it with.
	chunkSize = 64 << 20
	// maxAdvisedSize bounds the runtime's bookkeeping for memory that may never be used, 0.1% of it.
	maxAdvisedSize = 16 << 30
)

// AdviseHeap requests huge pages for the next size bytes of the heap. Call it at the start of the
// process, before debug.SetMemoryLimit.
//
// The runtime has no such option. But it never unmaps the heap, and reuses the lowest free address.
// So AdviseHeap allocates size bytes without touching them, advises their addresses, and frees them.
func AdviseHeap(size int64) {
	if !shouldAdvise() {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	chunks := make([][]byte, min(size, maxAdvisedSize)/chunkSize)
	for index := range chunks {
		chunks[index] = make([]byte, chunkSize)
		_ = unix.Madvise(chunks[index], unix.MADV_HUGEPAGE) // After a failure the pages stay small.
	}
	runtime.KeepAlive(chunks)
	debug.FreeOSMemory()
}

// Disable keeps the kernel from giving this process huge pages, whatever its setting is.
func Disable() error { return unix.Prctl(unix.PR_SET_THP_DISABLE, 1, 0, 0, 0) }

func shouldAdvise() bool {
	isOnRequest := strings.Contains(readSetting("/sys/kernel/mm/transparent_hugepage/enabled"), "[madvise]")
	// With strict accounting, even untouched memory may be refused, which ends a Go process.
	isAccountingStrict := strings.HasPrefix(readSetting("/proc/sys/vm/overcommit_memory"), "2")
	// So may memory beyond a resource limit, against which it counts.
	for _, resource := range []int{unix.RLIMIT_AS, unix.RLIMIT_DATA} {
		var limit unix.Rlimit
		if unix.Getrlimit(resource, &limit) != nil || limit.Cur != unix.RLIM_INFINITY {
			return false
		}
	}
	// A memory limit would make the allocation in AdviseHeap start collections.
	return isOnRequest && !isAccountingStrict && os.Getenv("GOMEMLIMIT") == ""
}

// readSetting returns "" for a setting that the kernel lacks.
func readSetting(path string) string {
	content, _ := os.ReadFile(path)
	return string(content)
}
