package datanode

import (
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
)

// checkDiskID refuses a request that was meant for another disk at this address.
func (n *node) checkDiskID(expected model.DiskID) error {
	if expected != n.registration.Disk {
		return model.Errorf(model.CodeWrongCluster, "data node %s has disk %016x, not %016x",
			n.registration.Name, n.registration.Disk, expected)
	}
	return nil
}

func (n *node) handlePut(
	request *wire.PutBlobRequest, payload *buffer.Buffer, responder rpc.Responder[wire.PutBlobResponse],
) {
	receivedAt := time.Now()
	ref := model.BlobRef{ID: request.ID, Size: uint32(payload.Len()), CRC: request.CRC}
	var reservedBytes int64
	respond := func(err error) {
		n.memory.writes.Release(reservedBytes)
		var response *wire.PutBlobResponse
		if err == nil {
			response = &wire.PutBlobResponse{
				Ack: n.membership.GetAck(), NeedsWriteSlots: n.needsWriteSlots(),
				HasFullLog: request.MayUseUploadLog && n.store.IsUploadLogNearlyFull() &&
					n.meta.GetState().Format >= model.Format6,
			}
		}
		responder.Respond(response, nil, err)
		n.metrics.writes.record(time.Since(receivedAt), payload.Len(), err)
		if err == nil && request.IsPreferredReader && n.flash != nil {
			n.flash.OfferNewBlob(ref, payload)
		}
		payload.Release()
	}
	err := n.checkDiskID(request.DiskID)
	if err == nil {
		err = n.membership.CheckGeneration(request.ID)
	}
	if err == nil {
		reservedBytes, err = n.reserveWrite(request, payload.Len())
	}
	if err != nil {
		respond(err)
		return
	}
	blob := blobstore.Blob{
		Ref: ref, Bucket: request.Bucket, Key: request.Key, Descriptor: request.Descriptor,
	}
	if payload != nil {
		blob.Data = payload.Bytes
	}
	options := blobstore.WriteOptions{
		Deadline: responder.GetDeadline(), Caller: responder, MayUseUploadLog: request.MayUseUploadLog,
	}
	if !options.Deadline.IsZero() {
		options.Age = max(wire.PutBlobTimeout-options.Deadline.Sub(receivedAt), 0)
	}
	if request.CommitDelay > 0 {
		options.SlotEnd = receivedAt.Add(request.CommitDelay)
	}
	if n.keys.hasKeyFor(blob.Descriptor) {
		n.storeBlob(blob, options, respond)
		return
	}
	n.handlers.Go(func() {
		if err := n.keys.storeKeyFor(responder.Context(), blob.Descriptor); err != nil {
			respond(err)
			return
		}
		n.storeBlob(blob, options, respond)
	})
}

// needsWriteSlots is false beside an SSD, which takes either the reads or the commits off the disk.
func (n *node) needsWriteSlots() bool {
	return n.queue.IsSeekBound() && n.flash == nil && !n.tail.isInLogDirectory() &&
		n.meta.GetState().Format >= model.Format5
}

// reserveWrite takes a write's memory from the budget, and returns its size.
func (n *node) reserveWrite(request *wire.PutBlobRequest, dataBytes int) (int64, error) {
	size := int64(dataBytes + len(request.Bucket) + len(request.Key) + len(request.Descriptor) + writeOverheadBytes)
	if !n.memory.writes.TryAcquire(size) {
		return 0, model.Errorf(model.CodeOverloaded, "data node %s has no memory for another write of %d bytes",
			n.registration.Name, dataBytes)
	}
	return size, nil
}

func (n *node) storeBlob(blob blobstore.Blob, options blobstore.WriteOptions, respond func(error)) {
	n.load.recordRequest()
	n.store.PutWithOptions(blob, options, func(err error) {
		if err == nil {
			err = n.membership.CheckStoredBlob(blob.Ref.ID)
		}
		respond(err)
	})
}
