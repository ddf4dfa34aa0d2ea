package uploadlog

import (
	"context"
	"fmt"
	"io/fs"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"
)

const (
	// maxActiveReadBytes bounds the memory and, through minReadCharge, the threads that a hung SSD can block.
	maxActiveReadBytes = 2 * segment.MaxRecordSize
	minReadCharge      = 128 << 10
	// timeoutStepCount timers make up a timeout, so that a pause of the process is not taken for one of the SSD.
	timeoutStepCount = 8
)

// ReadExtent returns bytes of a file from the medium. extent is at most segment.MaxRecordSize long. The error has
// CodeOverloaded if it says nothing about the bytes.
func (l *Log) ReadExtent(number segment.Number, extent segment.Extent) (*buffer.Buffer, error) {
	l.mutex.Lock()
	file := l.files[number]
	l.mutex.Unlock()
	if file == nil {
		return nil, fmt.Errorf("read %s: %w", l.getFilePath(number), fs.ErrNotExist)
	} else if l.lateReadCount.Load() > 0 {
		return nil, l.newHungError()
	}
	charge := max(extent.GetSize(), minReadCharge)
	ctx, cancel := context.WithTimeout(context.Background(), l.options.HungTimeout)
	defer cancel()
	if l.readMemory.Acquire(ctx, charge) != nil {
		return nil, model.Errorf(model.CodeOverloaded, "the upload log has no memory for a read of %d bytes", charge)
	}
	result := make(chan *buffer.Buffer, 1)
	err := l.runWithTimeout(func() error {
		defer l.readMemory.Release(charge)
		content, err := file.readExtent(extent)
		result <- content
		return err
	}, func() {
		l.lateReadCount.Add(1)
		go func() {
			(<-result).Release()
			l.lateReadCount.Add(-1)
		}()
	})
	if err != nil {
		return nil, err
	}
	return <-result, nil
}

func (f *logFile) readExtent(extent segment.Extent) (*buffer.Buffer, error) {
	f.handleMutex.RLock()
	defer f.handleMutex.RUnlock()
	if f.medium == nil {
		return nil, fs.ErrNotExist
	}
	return f.medium.ReadBufferWithoutEviction(extent.Start, int(extent.GetSize()))
}

// runWithTimeout calls onTimeout and returns if operation takes longer than Options.HungTimeout.
func (l *Log) runWithTimeout(operation func() error, onTimeout func()) error {
	result := make(chan error, 1)
	go func() { result <- operation() }()
	for range timeoutStepCount {
		select {
		case err := <-result:
			return err
		case <-time.After(l.options.HungTimeout / timeoutStepCount):
		}
	}
	onTimeout()
	return l.newHungError()
}
