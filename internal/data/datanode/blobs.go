package datanode

import (
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
)

const (
	// readerCount is the disk's queue depth for reads. It also bounds their buffers.
	readerCount = 32
	// maxQueuedReads is about a second of work for a disk that has fallen behind (I9).
	maxQueuedReads = 4096
	// A small read from the page cache costs less than handing it to another goroutine. Small reads
	// therefore run on the connection's goroutine once the last minCachedReadCount have each taken
	// under maxCachedReadTime. At most one read in that many makes a connection wait for the disk.
	minCachedReadCount = 256
	maxCachedReadTime  = 200 * time.Microsecond
)

type readRequest struct {
	*wire.GetBlobRequest
	responder  rpc.Responder[rpc.Empty]
	receivedAt time.Time
}

// checkDiskID refuses a request that was meant for another disk at this address.
func (n *node) checkDiskID(expected model.DiskID) error {
	if expected != n.registration.Disk {
		return model.Errorf(model.CodeWrongCluster, "data node %s has disk %016x, not %016x", n.registration.Name, n.registration.Disk, expected)
	}
	return nil
}

// checkGeneration enforces invariant I4.
func (n *node) checkGeneration(id model.BlobID) error {
	current := n.membership.Load()
	if current == nil {
		return n.newUnregisteredError()
	}
	if id.Generation() < current.floor {
		return model.Errorf(model.CodeStalePlacement, "blob %s has generation %d, below the floor %d", id, id.Generation(), current.floor)
	}
	return nil
}

func (n *node) handlePut(request *wire.PutBlobRequest, payload *buffer.Buffer, responder rpc.Responder[wire.PutBlobResponse]) {
	receivedAt := time.Now()
	respond := func(err error) {
		var response *wire.PutBlobResponse
		if err == nil {
			response = &wire.PutBlobResponse{Ack: n.membership.Load().ack}
		}
		responder.Respond(response, nil, err)
		n.metrics.writes.record(time.Since(receivedAt), payload.Len(), err)
		payload.Release()
	}
	err := n.checkDiskID(request.DiskID)
	if err == nil {
		err = n.checkGeneration(request.ID)
	}
	if err != nil {
		respond(err)
		return
	}
	blob := blobstore.Blob{
		Ref:    model.BlobRef{ID: request.ID, Size: uint32(payload.Len()), CRC: request.CRC},
		Bucket: request.Bucket, Key: request.Key, Descriptor: request.Descriptor,
	}
	if payload != nil {
		blob.Data = payload.Bytes
	}
	if n.keys.hasKeyFor(blob.Descriptor) {
		n.storeBlob(blob, receivedAt, respond)
		return
	}
	go func() {
		if err := n.keys.storeKeyFor(responder.Context(), blob.Descriptor); err != nil {
			respond(err)
			return
		}
		n.storeBlob(blob, time.Now(), respond)
	}()
}

func (n *node) storeBlob(blob blobstore.Blob, startedAt time.Time, respond func(error)) {
	n.monitor.writes.begin()
	n.store.PutAsync(blob, func(err error) {
		n.monitor.writes.end(time.Since(startedAt))
		if err == nil {
			if err = n.checkGeneration(blob.Ref.ID); err != nil {
				n.reconciler.ReportLateWrite(blob.Ref.ID)
			}
		}
		respond(err)
	})
}

func (n *node) handleGet(request *wire.GetBlobRequest, payload *buffer.Buffer, responder rpc.Responder[rpc.Empty]) {
	payload.Release()
	read := readRequest{GetBlobRequest: request, responder: responder, receivedAt: time.Now()}
	n.monitor.reads.begin()
	if request.Length < wire.BulkPayloadSize && n.cachedReadCount.Load() >= minCachedReadCount {
		n.serveRead(read, read.receivedAt)
		return
	}
	select {
	case n.reads <- read:
	default:
		n.finishRead(read, read.receivedAt, nil, model.Errorf(model.CodeOverloaded, "data node %s has %d queued reads", n.registration.Name, maxQueuedReads))
	}
}

func (n *node) serveReads() {
	for read := range n.reads {
		n.serveRead(read, time.Now())
	}
}

func (n *node) serveRead(read readRequest, start time.Time) {
	data, err := n.readRange(read.GetBlobRequest)
	end := time.Now()
	if read.Length < wire.BulkPayloadSize {
		if end.Sub(start) > maxCachedReadTime {
			n.cachedReadCount.Store(0)
		} else if n.cachedReadCount.Load() < minCachedReadCount {
			n.cachedReadCount.Add(1)
		}
	}
	n.finishRead(read, end, data, err)
}

func (n *node) finishRead(read readRequest, end time.Time, data *buffer.Buffer, err error) {
	read.responder.Respond(nil, data, err)
	latency := end.Sub(read.receivedAt)
	n.monitor.reads.end(latency)
	n.metrics.reads.record(latency, data.Len(), err)
	data.Release()
}

func (n *node) readRange(request *wire.GetBlobRequest) (*buffer.Buffer, error) {
	if err := n.checkDiskID(request.DiskID); err != nil {
		return nil, err
	}
	stored, err := n.store.Stat(request.ID)
	if err != nil {
		return nil, err
	}
	if stored.CRC != request.CRC {
		return nil, model.Errorf(model.CodeBlobCorrupt, "blob %s has CRC %08x; expected %08x", request.ID, stored.CRC, request.CRC)
	}
	if uint64(request.Offset)+uint64(request.Length) > uint64(stored.Size) {
		return nil, model.Errorf(model.CodeInvalidArgument, "offset %d and length %d exceed the %d bytes of blob %s", request.Offset, request.Length, stored.Size, request.ID)
	}
	data := buffer.Get(int(request.Length))
	if err := n.store.Get(request.ID, int(request.Offset), data.Bytes); err != nil {
		data.Release()
		return nil, err
	}
	return data, nil
}
