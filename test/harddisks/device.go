//go:build linux

package main

import (
	"fmt"
	"io"
	"sync"
	"syscall"
	"time"

	"photostore/internal/base/diskmodel"
)

// maxOversleep limits the time by which late timers shorten the following requests.
const maxOversleep = 5 * time.Millisecond

var operationNames = [...]string{diskmodel.Read: "read", diskmodel.Write: "write", diskmodel.Flush: "flush"}

// device holds a disk's bytes, and delays its requests as the model says.
type device struct {
	content []byte
	// trace receives one line for each delayed request. docs/bench.md has the format.
	trace io.Writer

	mutex        sync.Mutex
	model        *diskmodel.Disk
	isServing    bool
	stalledUntil time.Time
	// oversleep is the time by which earlier sleeps exceeded their service times.
	oversleep time.Duration
}

func newDevice(profile diskmodel.Profile, sizeBytes int) (*device, error) {
	content, err := syscall.Mmap(-1, 0, sizeBytes, syscall.PROT_READ|syscall.PROT_WRITE,
		syscall.MAP_PRIVATE|syscall.MAP_ANON|syscall.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("allocate a disk of %d bytes: %w", sizeBytes, err)
	}
	// With huge pages, the first write to each block takes less CPU time. Without them it is only slower.
	_ = syscall.Madvise(content, syscall.MADV_HUGEPAGE)
	d := &device{content: content, trace: io.Discard, model: diskmodel.NewDisk(profile, int64(sizeBytes))}
	d.removeDelays()
	return d, nil
}

// awaitRequest returns when the model has completed the request.
func (d *device) awaitRequest(operation diskmodel.Operation, offset int64, length int) {
	completed := make(chan struct{})
	d.mutex.Lock()
	d.model.SubmitRequest(diskmodel.Request{
		Operation: operation, Offset: offset, Length: int64(length), OnComplete: func() { close(completed) },
	})
	if !d.isServing {
		d.isServing = true
		go d.serveQueue()
	}
	d.mutex.Unlock()
	<-completed
}

func (d *device) serveQueue() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for {
		request, serviceTime, found := d.model.StartNext()
		if !found {
			d.isServing = false
			return
		}
		for time.Now().Before(d.stalledUntil) {
			d.sleepUnlocked(time.Millisecond) // A later write to the control file may end the stall.
		}
		if serviceTime > 0 {
			fmt.Fprintln(d.trace, time.Now().UnixMicro(), operationNames[request.Operation],
				request.Offset, request.Length, serviceTime.Microseconds())
			d.oversleep = min(d.oversleep+d.sleepUnlocked(serviceTime-d.oversleep)-serviceTime, maxOversleep)
		}
		request.OnComplete()
	}
}

func (d *device) sleepUnlocked(duration time.Duration) (elapsed time.Duration) {
	d.mutex.Unlock()
	defer d.mutex.Lock()
	startTime := time.Now()
	time.Sleep(duration)
	return time.Since(startTime)
}

func (d *device) getCounters() diskmodel.Counters {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.model.Counters
}

func (d *device) setSlowdown(factor float64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.model.Slowdown = factor
}

func (d *device) stallRequests(duration time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stalledUntil = time.Now().Add(duration)
}

func (d *device) removeDelays() {
	d.setSlowdown(0)
	d.stallRequests(0)
}
