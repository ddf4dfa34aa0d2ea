package datanode

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"photostore/internal/base/buffer"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
	"photostore/internal/data/reconcile"
)

const (
	// maxSentFragmentBytes bounds the fragments that this node has in flight.
	maxSentFragmentBytes = 32 << 20
	// The delay before a fragment is sent again to an owner without memory for it doubles between these bounds.
	minFragmentRetryDelay = 20 * time.Millisecond
	maxFragmentRetryDelay = time.Second
)

// encoderServices implements reconcile.EncoderServices over the transport.
type encoderServices struct {
	*metaclient.Client
	peers peers
}

func (s encoderServices) ClaimStripes(
	ctx context.Context, request *wire.ClaimStripesRequest,
) (*wire.StripeClaim, error) {
	return metaclient.CallLeader(ctx, s.Client, wire.MethodClaimStripes, request)
}

func (s encoderServices) PutFragments(ctx context.Context, writes []*reconcile.FragmentWrite) {
	ctx, watcher := s.peers.startWatcher(ctx)
	defer watcher.stop()
	var calls sync.WaitGroup
	defer calls.Wait()
	sentBytes := semaphore.NewWeighted(maxSentFragmentBytes)
	for _, write := range writes {
		size, peerContext := int64(write.Payload.Len()), watcher.getContext(write.Address)
		if write.Err = sentBytes.Acquire(ctx, size); write.Err == nil {
			calls.Go(func() {
				defer sentBytes.Release(size)
				write.Ack, write.Err = s.putFragment(peerContext, write)
			})
		}
	}
}

func (s encoderServices) putFragment(ctx context.Context, write *reconcile.FragmentWrite) (model.Ack, error) {
	var backoff wait.Backoff
	for {
		response, payload, err := wire.MethodPutFragment.CallWithPayload(ctx, s.peers.client, write.Address,
			&write.Request, write.Payload)
		payload.Release()
		switch {
		case err == nil:
			return response.Ack, nil
		case model.CodeOf(err) != model.CodeOverloaded:
			s.peers.client.CheckRoute(write.Address)
			return model.Ack{}, cmp.Or(context.Cause(ctx), err)
		case wait.Sleep(ctx, backoff.Advance(minFragmentRetryDelay, maxFragmentRetryDelay)) != nil:
			return model.Ack{}, err
		}
	}
}

func (n *node) handlePutFragment(
	request *wire.PutBlobRequest, payload *buffer.Buffer, responder rpc.Responder[wire.PutBlobResponse],
) {
	n.handlers.Go(func() {
		defer payload.Release()
		if err := n.storeFragment(responder.Context(), request, payload); err != nil {
			responder.Respond(nil, nil, err)
			return
		}
		responder.Respond(&wire.PutBlobResponse{Ack: n.membership.GetAck()}, nil, nil)
	})
}

// storeFragment returns nil once the fragment is durable, and may be acknowledged (invariants I4 and I11).
func (n *node) storeFragment(ctx context.Context, request *wire.PutBlobRequest, payload *buffer.Buffer) error {
	if !request.ID.IsFragment() || payload.Len() == 0 {
		return model.Errorf(model.CodeInvalidArgument, "blob %s of %d bytes is not a fragment",
			request.ID, payload.Len())
	}
	if err := cmp.Or(n.checkDiskID(request.DiskID), n.membership.CheckGeneration(request.ID)); err != nil {
		return err
	}
	size := int64(payload.Len())
	if !n.memory.fragments.TryAcquire(size) {
		return model.Errorf(model.CodeOverloaded, "data node %s has no memory for another fragment",
			n.registration.Name)
	}
	defer n.memory.fragments.Release(size)
	reservedBytes, err := n.reserveWrite(request, payload.Len())
	if err != nil {
		return err
	}
	defer n.memory.writes.Release(reservedBytes)
	if err := n.keys.storeKeyFor(ctx, request.Descriptor); err != nil {
		return err
	}
	blob := blobstore.Blob{
		Ref:    model.BlobRef{ID: request.ID, Size: uint32(size), CRC: request.CRC},
		Bucket: request.Bucket, Key: request.Key, Descriptor: request.Descriptor, Data: payload.Bytes,
	}
	stored := make(chan error, 1)
	n.store.PutWithOptions(blob, blobstore.WriteOptions{IsBackground: true}, func(err error) { stored <- err })
	if err := <-stored; err != nil {
		return err
	}
	return n.membership.CheckStoredBlob(request.ID)
}
