// Package hungfs bounds the wait for a series of requests to a device that may hang.
package hungfs

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const (
	// timeout is Linux's default for one request to an NVMe or SCSI device. It also covers the direct reads of one
	// file, which bypass the count of requests.
	timeout = 30 * time.Second
	// stepCount timers make up the timeout, so that a pause of the process is not taken for one of the device.
	stepCount = 10
)

// ErrHung is the error of Run, and of every later request of the operation that Run has abandoned.
var ErrHung = errors.New("the device hangs")

// Run calls operation with a view of fileSystem, and returns its result. If operation begins no request for the
// timeout, Run returns ErrHung. Only the running request can then still take effect, as if the process had crashed.
// discard, unless nil, receives the result of such an operation if that ever succeeds.
func Run[T any](fileSystem vfs.FS, operation func(vfs.FS) (T, error), discard func(T)) (result T, _ error) {
	var hasProgress, isAbandoned atomic.Bool
	view := errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(errorfs.Op) error {
		if isAbandoned.Load() {
			return ErrHung
		}
		hasProgress.Store(true)
		return nil
	}))
	var value T
	finished := make(chan error, 1)
	go func() {
		var err error
		value, err = operation(view)
		finished <- err
	}()
	for idleCount := 0; idleCount < stepCount; {
		select {
		case err := <-finished:
			return value, err
		case <-time.After(timeout / stepCount):
		}
		if idleCount++; hasProgress.Swap(false) {
			idleCount = 0
		}
	}
	isAbandoned.Store(true)
	go func() {
		if <-finished == nil && discard != nil {
			discard(value)
		}
	}()
	return result, fmt.Errorf("%w: it has completed no request for %v", ErrHung, timeout)
}
