package hugepages

import (
	"fmt"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var allocation []byte

// The test fails if a new Go runtime stops reusing the advised addresses.
func TestLaterAllocationIsAdvised(t *testing.T) {
	if !shouldAdvise() {
		t.Skip("the kernel does not grant huge pages on request")
	}
	AdviseHeap(4 * chunkSize)
	allocation = make([]byte, chunkSize)
	address := uintptr(unsafe.Pointer(&allocation[chunkSize/2]))
	isInMapping := false
	for line := range strings.Lines(readSetting("/proc/self/smaps")) {
		var start, end uintptr
		_, err := fmt.Sscanf(line, "%x-%x", &start, &end)
		if err == nil {
			isInMapping = start <= address && address < end
		}
		if isInMapping && strings.HasPrefix(line, "VmFlags:") {
			require.Contains(t, strings.Fields(line), "hg")
			return
		}
	}
	t.Fatalf("no mapping has the address %x", address)
}

func TestHeapIsNotAdvisedBeyondAResourceLimit(t *testing.T) {
	if !shouldAdvise() {
		t.Skip("the kernel does not grant huge pages on request")
	}
	for _, resource := range []int{unix.RLIMIT_AS, unix.RLIMIT_DATA} {
		var previous unix.Rlimit
		require.NoError(t, unix.Getrlimit(resource, &previous))
		require.NoError(t, unix.Setrlimit(resource, &unix.Rlimit{Cur: maxAdvisedSize / 2, Max: previous.Max}))
		AdviseHeap(maxAdvisedSize) // An allocation beyond the limit ends the process.
		require.NoError(t, unix.Setrlimit(resource, &previous))
	}
}
