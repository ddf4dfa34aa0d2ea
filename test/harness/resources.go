package harness

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"photostore/internal/ops/devcluster"
)

// The port blocks lie below the kernel's ephemeral range, so that no outgoing connection takes the
// port of a node that is being restarted.
const (
	firstPort      = 20000
	portBlockSize  = 200
	portBlockCount = 60
	// fixedPort follows the last block. Archived clusters store it, so it must never change.
	fixedPort = 32000
	// processorsPerCluster sets how many tests may run clusters at once on a machine. Servers with the race detector
	// take more CPU time.
	processorsPerCluster, processorsPerRaceCluster = 3, 4
)

// FixedCapacityFlag is for data nodes whose replica count rises. That needs a tenth of their capacity free, which
// would otherwise be a tenth of the machine's file system.
const FixedCapacityFlag = "--capacity=16GiB"

// Timeout bounds each wait for a condition. It is far above what a loaded machine needs.
const Timeout = 2 * time.Minute

// WaitUntil polls check until it returns nil, and fails the test with its last error after Timeout.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(Timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", Timeout, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// acquireResource waits for one of the resources that all test processes on the machine share, and holds it until
// the returned lock is closed. The lock is an abstract socket, which all users share, as they share the ports.
func acquireResource(t testing.TB, kind string, indexes []int, isUsable func(index int) bool) (int, io.Closer) {
	t.Helper()
	for {
		for _, index := range indexes {
			lock, err := net.Listen("unix", fmt.Sprintf("@photostore-test-%s-%d", kind, index))
			if errors.Is(err, syscall.EADDRINUSE) {
				continue
			}
			require.NoError(t, err)
			if isUsable(index) {
				return index, lock
			}
			lock.Close()
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// acquireProcessors locks one of the processors on which this process may run, so test runs with disjoint
// affinities do not wait for each other. Hundreds of tests may wait. Of those without hasPriority, only one at a time
// competes for a processor.
func acquireProcessors(t testing.TB, hasPriority bool) io.Closer {
	t.Helper()
	var affinity unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &affinity))
	var processors []int
	for processor := 0; len(processors) < affinity.Count(); processor++ {
		if affinity.IsSet(processor) {
			processors = append(processors, processor)
		}
	}
	clusterCount := len(processors) / processorsPerCluster
	if hasRaceDetector() {
		clusterCount = len(processors) / processorsPerRaceCluster
	}
	processors = processors[:min(len(processors), max(clusterCount, 2))]
	isUsable := func(int) bool { return true }
	if !hasPriority {
		_, queueHead := acquireResource(t, fmt.Sprint("queue-", len(processors)), processors[:1], isUsable)
		defer queueHead.Close()
	}
	_, lock := acquireResource(t, "processors", processors, isUsable)
	return lock
}

// ReserveProcessors waits until the machine has room for another test that runs clusters.
// StartCluster calls it; a test that starts processes by other means calls it once itself.
func ReserveProcessors(t testing.TB) {
	t.Helper()
	reserveProcessors(t, false)
}

func reserveProcessors(t testing.TB, hasPriority bool) {
	t.Helper()
	lock, startTime := acquireProcessors(t, hasPriority), time.Now()
	t.Cleanup(func() {
		lock.Close()
		recordDuration(t, time.Since(startTime))
	})
}

// recordDuration appends a line to the file in PHOTOSTORE_TEST_DURATIONS, if that is set. The durations that go test
// prints include the wait for processors.
func recordDuration(t testing.TB, duration time.Duration) {
	path := os.Getenv("PHOTOSTORE_TEST_DURATIONS")
	if path == "" {
		return
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	require.NoError(t, err)
	_, err = fmt.Fprintf(file, "%.0f s %s race=%t\n", duration.Seconds(), t.Name(), hasRaceDetector())
	require.NoError(t, errors.Join(err, file.Close()))
}

// ReservePorts returns the first of 200 ports that no other test uses until this one ends.
func ReservePorts(t testing.TB) int {
	t.Helper()
	index, lock := acquireResource(t, "ports", rand.Perm(portBlockCount), func(index int) bool {
		return devcluster.CheckPortFree(firstPort+portBlockSize*index) == nil
	})
	t.Cleanup(func() { lock.Close() })
	return firstPort + portBlockSize*index
}

var fixedPortsReservation struct {
	once sync.Once
	// locks keeps the sockets reachable, since the garbage collector would close them.
	locks []io.Closer
}

// ReserveFixedPorts reserves ports that are the same in every run, and processors for one cluster, until the
// process ends. The tests that use them run one after another, and would otherwise each queue for processors.
func ReserveFixedPorts(t testing.TB) int {
	t.Helper()
	fixedPortsReservation.once.Do(func() {
		_, lock := acquireResource(t, "fixed-ports", []int{0}, func(int) bool { return true })
		fixedPortsReservation.locks = []io.Closer{lock, acquireProcessors(t, true)}
	})
	return fixedPort
}
