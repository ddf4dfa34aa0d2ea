package datanode

// A read takes one of three paths:
//
//   - A small read whose pages are cached is answered on its connection's goroutine.
//   - A MethodGetSealedBlob call is answered outside TLS, and the gateway verifies the bytes. If the
//     page cache has them, the connection sends them with sendfile. Otherwise a worker reads them
//     into a buffer, so that no connection waits for the disk.
//   - Otherwise, and whenever one of those paths declines, a worker reads and verifies the bytes.
//     Only this path reports errors of the disk and flags a copy as corrupt.

import (
	"context"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

const (
	// readerCount is the disk's queue depth for reads.
	readerCount = 32
	// maxQueuedReads is about a second of work for a disk that has fallen behind (I9).
	maxQueuedReads = 4096
)

type readRequest struct {
	*wire.GetBlobRequest
	responder  rpc.Responder[rpc.Empty]
	receivedAt time.Time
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
	n.health.reads.begin()
	if err := n.checkRead(read.GetBlobRequest); err != nil {
		n.finishRead(read, nil, err)
		return
	}
	n.readFromDisk(read)
}

// readFromDisk answers a checked read from the page cache or from the disk. It does not block.
func (n *node) readFromDisk(read readRequest) {
	if n.tryReadInline(read) {
		return
	}
	select {
	case n.reads <- read:
	default:
		n.finishRead(read, nil, model.Errorf(model.CodeOverloaded, "data node %s has %d queued reads",
			n.registration.Name, maxQueuedReads))
	}
}

// checkRead performs no I/O.
func (n *node) checkRead(request *wire.GetBlobRequest) error {
	if err := n.checkDiskID(request.DiskID); err != nil {
		return err
	}
	stored, err := n.store.Stat(request.ID)
	if err != nil {
		return err
	}
	if stored.CRC != request.CRC {
		return model.Errorf(model.CodeBlobCorrupt, "blob %s has CRC %08x; expected %08x",
			request.ID, stored.CRC, request.CRC)
	}
	if uint64(request.Offset)+uint64(request.Length) > uint64(stored.Size) {
		return model.Errorf(model.CodeInvalidArgument, "offset %d and length %d exceed the %d bytes of blob %s",
			request.Offset, request.Length, stored.Size, request.ID)
	}
	return nil
}

func (n *node) tryReadInline(read readRequest) bool {
	// On some kernels a miss submits the read to the disk, which blocks once the disk's queue is full.
	isDiskBusy := n.health.reads.active.Load() > readerCount
	if read.Length >= wire.BulkPayloadSize || isDiskBusy {
		return false
	}
	data := buffer.Get(int(read.Length))
	defer data.Release()
	if !n.store.TryGet(read.ID, int(read.Offset), data.Bytes) {
		return false
	}
	n.recordRead(read, data.Len(), nil)
	read.responder.Respond(nil, &rpc.Payload{Buffer: data}, nil)
	return true
}

func (n *node) serveReads() {
	for read := range n.reads {
		if !read.isSealed || !n.trySendFile(read) {
			n.readIntoBuffer(read)
		}
	}
}

func (n *node) trySendFile(read readRequest) bool {
	length := int(read.Length)
	pages, isCached := n.store.TryOpenCachedRange(read.ID, int(read.Offset), length)
	if !isCached {
		return false
	}
	n.recordRead(read, length, nil)
	read.responder.Respond(nil, &rpc.Payload{File: &rpc.FileRange{
		Descriptor: pages.Descriptor, Offset: pages.Offset, Length: length, Release: pages.Release,
	}}, nil)
	return true
}

func (n *node) readIntoBuffer(read readRequest) {
	_ = n.memory.reads.Acquire(context.Background(), int64(read.Length)) // Only the context could fail it.
	defer n.memory.reads.Release(int64(read.Length))
	if read.isSealed && n.trySendUnverified(read) {
		return
	}
	data := buffer.Get(int(read.Length))
	n.finishRead(read, data, n.store.Get(read.ID, int(read.Offset), data.Bytes))
}

func (n *node) trySendUnverified(read readRequest) bool {
	data := n.store.TryReadUnverified(read.ID, int(read.Offset), int(read.Length))
	if data == nil {
		return false
	}
	defer data.Release()
	n.recordRead(read, data.Len(), nil)
	read.responder.Respond(nil, &rpc.Payload{Buffer: data, BypassesTLS: true}, nil)
	return true
}

// finishRead responds with err if it is not nil, and releases data.
func (n *node) finishRead(read readRequest, data *buffer.Buffer, err error) {
	n.recordRead(read, data.Len(), err)
	read.responder.Respond(nil, &rpc.Payload{Buffer: data}, err)
	data.Release()
}

func (n *node) recordRead(read readRequest, length int, err error) {
	latency := time.Since(read.receivedAt)
	n.health.reads.end(latency)
	n.health.readBytes.Add(int64(length))
	n.metrics.reads.record(latency, length, err)
}
