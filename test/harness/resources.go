package harness

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	// processorsPerCluster sets how many tests may run clusters at once on a machine.
	processorsPerCluster = 2
)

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

func lockFile(path string, mode int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), mode); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// acquireResource waits for one of count resources that all test processes on the machine share,
// and holds it until the returned file is closed. It prefers high indexes, which leaves the low ones to
// processes with a smaller count.
func acquireResource(t testing.TB, kind string, count int, isUsable func(index int) bool) (int, *os.File) {
	t.Helper()
	directory := filepath.Join(os.TempDir(), fmt.Sprintf("photostore-test-locks-%d", os.Getuid()))
	require.NoError(t, os.MkdirAll(directory, 0o700))
	for {
		for index := count - 1; index >= 0; index-- {
			lock, err := lockFile(filepath.Join(directory, fmt.Sprintf("%s-%d", kind, index)),
				syscall.LOCK_EX|syscall.LOCK_NB)
			if errors.Is(err, syscall.EWOULDBLOCK) {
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

func acquireProcessors(t testing.TB) *os.File {
	t.Helper()
	clusterCount := max(runtime.NumCPU()/processorsPerCluster, 2)
	_, lock := acquireResource(t, "processors", clusterCount, func(int) bool { return true })
	return lock
}

// ReserveProcessors waits until the machine has room for another test that runs clusters.
// StartCluster calls it; a test that starts processes by other means calls it once itself.
func ReserveProcessors(t testing.TB) {
	t.Helper()
	lock := acquireProcessors(t)
	t.Cleanup(func() { lock.Close() })
}

// ReservePorts returns the first of 200 ports that no other test uses until this one ends.
func ReservePorts(t testing.TB) int {
	t.Helper()
	index, lock := acquireResource(t, "ports", portBlockCount, func(index int) bool {
		return devcluster.CheckPortFree(firstPort+portBlockSize*index) == nil
	})
	t.Cleanup(func() { lock.Close() })
	return firstPort + portBlockSize*index
}

var fixedPortsReservation struct {
	once sync.Once
	// locks keeps the files reachable, since the garbage collector would close them.
	locks []*os.File
}

// ReserveFixedPorts reserves ports that are the same in every run, and processors for one cluster, until the
// process ends. The tests that use them run one after another, and would otherwise each queue for processors.
func ReserveFixedPorts(t testing.TB) int {
	t.Helper()
	fixedPortsReservation.once.Do(func() {
		_, lock := acquireResource(t, "fixed-ports", 1, func(int) bool { return true })
		fixedPortsReservation.locks = []*os.File{lock, acquireProcessors(t)}
	})
	return fixedPort
}
