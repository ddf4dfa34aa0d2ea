package salvage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/seal"
	"photostore/internal/cluster/wire"
)

const minRetryDelay, maxRetryDelay = 20 * time.Millisecond, time.Second

// diskReader reads blobs wherever a search has found them, which the restored placement map does not know.
type diskReader struct {
	transport    *rpc.Client
	placementMap *ring.Map
	keys         map[model.DataKeyID]*model.DataKey
}

// contentReader streams the verified content of pieces, and holds one of them at a time.
type contentReader struct {
	ctx     context.Context
	disks   *diskReader
	pieces  []*piece
	current *buffer.Buffer
	unread  []byte
	// err is why a piece could not be read.
	err error
}

func (r *contentReader) Read(target []byte) (count int, err error) {
	for len(r.unread) == 0 {
		r.current.Release()
		r.current = nil
		if len(r.pieces) == 0 {
			return 0, io.EOF
		}
		if r.pieces[0].getSize() == 0 {
			r.pieces = r.pieces[1:]
			continue
		}
		if r.current, r.err = r.disks.readPiece(r.ctx, r.pieces[0]); r.err != nil {
			return 0, r.err
		}
		r.pieces, r.unread = r.pieces[1:], r.current.Bytes
	}
	count = copy(target, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// readPiece returns the content of the first record that verifies.
func (r *diskReader) readPiece(ctx context.Context, selected *piece) (data *buffer.Buffer, failures error) {
	for _, stored := range selected.records {
		var err error
		if stored.Stripe != nil {
			data, err = r.readMember(ctx, stored.Ref, stored.Stripe)
		} else {
			data, err = r.readAnyCopy(ctx, stored.Ref, stored.Nodes)
		}
		if err == nil {
			err = r.openBlob(data, stored.Ref, selected.seal)
		}
		if err == nil {
			return data, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

// readAnyCopy returns the stored bytes from the first of nodes whose copy has the CRC.
func (r *diskReader) readAnyCopy(ctx context.Context, ref model.BlobRef, nodes []model.NodeID) (*buffer.Buffer, error) {
	if len(nodes) == 0 {
		return nil, fmt.Errorf("no disk has blob %s", ref.ID)
	}
	var failures error
	for _, id := range nodes {
		node := r.placementMap.GetNode(id)
		data, err := r.readCopy(ctx, node, ref)
		if err == nil {
			return data, nil
		}
		failures = errors.Join(failures, fmt.Errorf("blob %s on %s: %w", ref.ID, node.Name, err))
	}
	return nil, failures
}

func isTransient(err error) bool {
	return model.CodeOf(err) == model.CodeOverloaded || model.CodeOf(err) == model.CodeOutcomeUnknown
}

func (r *diskReader) readCopy(ctx context.Context, node *ring.Node, ref model.BlobRef) (*buffer.Buffer, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request := &wire.GetBlobRequest{DiskID: node.Disk, ID: ref.ID, CRC: ref.CRC, Length: ref.Size}
	method := wire.MethodGetBlob.WithLane(rpc.LaneBackground)
	_, data, err := method.CallWithPayload(ctx, r.transport, node.Address, request, nil)
	// The workers together can ask one node for more large blobs than it has memory for.
	for backoff := (wait.Backoff{}); isTransient(err) &&
		wait.Sleep(ctx, backoff.Advance(minRetryDelay, maxRetryDelay)) == nil; {
		_, data, err = method.CallWithPayload(ctx, r.transport, node.Address, request, nil)
	}
	if err != nil {
		return nil, err
	}
	if data.Len() == 0 || data.Len() != int(ref.Size) || model.ComputeCRC(data.Bytes) != ref.CRC {
		return nil, fmt.Errorf("the %d received bytes do not have the CRC %08x", data.Len(), ref.CRC)
	}
	return data, nil
}

// openBlob replaces the stored bytes in data by the content.
func (r *diskReader) openBlob(data *buffer.Buffer, ref model.BlobRef, blobSeal model.Seal) (err error) {
	if blobSeal.IsZero() {
		return nil
	}
	key, size := r.keys[blobSeal.Key], blobSeal.GetContentSize(ref)
	if key == nil {
		return fmt.Errorf("data key %s of blob %s is not in the index", blobSeal.Key, ref.ID)
	}
	cipher := seal.NewCipher(key, blobSeal, size)
	data.Bytes, err = cipher.Open(cipher.LocateRange(0, size), data.Bytes)
	return err
}
