package datanode

// A read that the flash cache and the upload log do not serve takes one of three paths:
//
//   - A small read whose pages are cached is answered on its connection's goroutine.
//   - A MethodGetSealedBlob call is answered outside TLS, and the gateway verifies the bytes. If the
//     page cache has them, the connection sends them with sendfile. Otherwise a goroutine waits in
//     the disk's queue and reads them into a buffer, so that no connection waits for the disk.
//   - Otherwise, and whenever one of those paths declines, that goroutine reads and verifies the bytes.
//     Only this path reports errors of the disk and flags a copy as corrupt.

import (
	"cmp"
	"context"
	"errors"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
	"photostore/internal/data/diskqueue"
)

const (
	// defaultQueueTimeout bounds the wait for the disk of a call without a deadline.
	defaultQueueTimeout = 4 * time.Second
	// maxQueuedReads bounds the reads that wait for the disk or for memory (I9).
	maxQueuedReads = 4096
)

type readRequest struct {
	*wire.GetBlobRequest
	responder  rpc.Responder[rpc.Empty]
	receivedAt time.Time
	stored     blobstore.Range
	// isSealed means that the caller verifies the bytes, and that they need no TLS.
	isSealed bool
}

func (n *node) handleGet(request *wire.GetBlobRequest, payload *buffer.Buffer, responder rpc.Responder[rpc.Empty]) {
	payload.Release()
	n.startRead(readRequest{GetBlobRequest: request, responder: responder})
}

func (n *node) handleGetSealed(
	request *wire.GetBlobRequest, payload *buffer.Buffer, responder rpc.Responder[rpc.Empty],
) {
	payload.Release()
	n.startRead(readRequest{GetBlobRequest: request, responder: responder, isSealed: true})
}

func (n *node) startRead(read readRequest) {
	read.receivedAt = time.Now()
	n.load.recordRequest()
	if err := n.checkRead(&read); err != nil {
		n.finishRead(read, nil, err)
		return
	}
	if n.flash == nil || !n.tryReadFromFlash(read) {
		n.readFromDisk(read)
	}
}

// readFromDisk answers a checked read from the page cache or from the disk. It does not block.
func (n *node) readFromDisk(read readRequest) {
	if read.stored.IsInUploadLog() || !n.tryReadInline(read) {
		n.startQueuedRead(read)
	}
}

// checkRead sets read.stored. It performs no I/O.
func (n *node) checkRead(read *readRequest) (err error) {
	if err := n.checkDiskID(read.DiskID); err != nil {
		return err
	}
	read.stored, err = n.store.FindRange(read.ID, int(read.Offset), int(read.Length))
	if crc := read.stored.GetRef().CRC; crc != read.CRC && model.CodeOf(err) != model.CodeBlobMissing {
		return model.Errorf(model.CodeBlobCorrupt, "blob %s has CRC %08x; expected %08x", read.ID, crc, read.CRC)
	}
	return err
}

func (n *node) tryReadInline(read readRequest) bool {
	if read.Length >= wire.BulkPayloadSize {
		return false
	}
	data := buffer.Get(int(read.Length))
	if !read.stored.TryReadCached(data.Bytes) {
		data.Release()
		return false
	}
	n.finishRead(read, data, nil)
	return true
}

// startQueuedRead is a function of its own, so that only its reads are moved to the heap.
func (n *node) startQueuedRead(read readRequest) {
	if n.queuedReadCount.Add(1) > maxQueuedReads {
		n.queuedReadCount.Add(-1)
		n.finishRead(read, nil, model.Errorf(model.CodeOverloaded, "data node %s has %d queued reads",
			n.registration.Name, maxQueuedReads))
		return
	}
	n.handlers.Go(func() {
		defer n.queuedReadCount.Add(-1)
		if read.stored.IsInUploadLog() {
			n.readFromUploadLog(read)
			return
		}
		var pages blobstore.FileRange
		isCached := false
		if read.Length >= wire.BulkPayloadSize {
			pages, isCached = read.stored.TryOpenCached()
		}
		switch {
		case !isCached:
			n.readIntoBuffer(read, n.queue.NewJob(diskqueue.ClientRead))
		case read.isSealed:
			n.sendFile(read, pages)
		default:
			pages.Release()
			n.readIntoBuffer(read, nil)
		}
	})
}

func (n *node) sendFile(read readRequest, pages blobstore.FileRange) {
	n.recordRead(read, int(read.Length), nil)
	read.responder.Respond(nil, &rpc.Payload{File: &rpc.FileRange{
		Descriptor: pages.Descriptor, Offset: pages.Offset, Length: int(read.Length), Release: pages.Release,
	}}, nil)
}

// readIntoBuffer answers read as the operation of job, which is nil if the pages are cached.
func (n *node) readIntoBuffer(read readRequest, job *diskqueue.Job) {
	if err := n.acquireDiskAndMemory(read, job); err != nil {
		n.finishRead(read, nil, err)
		return
	}
	defer n.memory.reads.Release(int64(read.Length))
	if read.isSealed {
		if data := read.stored.TryReadUnverified(); data != nil {
			job.Finish()
			defer data.Release()
			n.offerReadToFlash(read, data)
			n.recordRead(read, data.Len(), nil)
			read.responder.Respond(nil, &rpc.Payload{Buffer: data, BypassesTLS: true}, nil)
			return
		}
	}
	data := buffer.Get(int(read.Length))
	err := n.store.Get(read.ID, int(read.Offset), data.Bytes)
	job.Finish()
	n.finishRead(read, data, err)
}

// acquireDiskAndMemory takes the memory last, so that all waiting reads are in the disk's queue. It never
// waits for memory while it occupies the disk.
func (n *node) acquireDiskAndMemory(read readRequest, job *diskqueue.Job) error {
	size, deadline := int64(read.Length), read.responder.GetDeadline()
	acquireDisk := func() error {
		queueDeadline := cmp.Or(deadline, time.Now().Add(defaultQueueTimeout))
		return job.BeginClientRead(size, queueDeadline, read.MaxQueueTime, read.responder)
	}
	err := acquireDisk()
	if err != nil || n.memory.reads.TryAcquire(size) {
		return err
	}
	job.Withdraw()
	ctx := read.responder.Context()
	if !deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	if n.memory.reads.Acquire(ctx, size) != nil {
		return model.Errorf(model.CodeOverloaded, "data node %s has no memory for another read of %d bytes",
			n.registration.Name, size)
	}
	if err = acquireDisk(); err != nil {
		n.memory.reads.Release(size)
	}
	return err
}

// finishRead responds with err if it is not nil, and releases data.
func (n *node) finishRead(read readRequest, data *buffer.Buffer, err error) {
	if err == nil {
		n.offerReadToFlash(read, data)
	}
	n.recordRead(read, data.Len(), err)
	read.responder.Respond(nil, &rpc.Payload{Buffer: data}, err)
	data.Release()
}

func (n *node) recordRead(read readRequest, length int, err error) {
	if !errors.Is(err, diskqueue.ErrRedirected) {
		n.metrics.reads.record(time.Since(read.receivedAt), length, err)
	}
}
