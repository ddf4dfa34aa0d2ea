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

// contentReader streams the verified content of pieces, and holds one of them at a time.
type contentReader struct {
	ctx      context.Context
	salvager *salvager
	pieces   []*piece
	current  *buffer.Buffer
	unread   []byte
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
		r.current, err = r.salvager.readPiece(r.ctx, r.pieces[0])
		if err != nil {
			return 0, err
		}
		r.pieces, r.unread = r.pieces[1:], r.current.Bytes
	}
	count = copy(target, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// readPiece returns the content of the first copy that verifies. The copies are wherever the scan
// found them, which the restored placement map does not know.
func (s *salvager) readPiece(ctx context.Context, selected *piece) (*buffer.Buffer, error) {
	var failures error
	for _, stored := range selected.records {
		for _, id := range stored.Nodes {
			node := s.placementMap.GetNode(id)
			data, err := s.readCopy(ctx, node, stored.Ref, selected.seal)
			if err == nil {
				return data, nil
			}
			failures = errors.Join(failures, fmt.Errorf("blob %s on %s: %w", stored.Ref.ID, node.Name, err))
		}
	}
	return nil, failures
}

func isTransient(err error) bool {
	return model.CodeOf(err) == model.CodeOverloaded || model.CodeOf(err) == model.CodeOutcomeUnknown
}

func (s *salvager) readCopy(
	ctx context.Context, node *ring.Node, ref model.BlobRef, blobSeal model.Seal,
) (*buffer.Buffer, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request := &wire.GetBlobRequest{DiskID: node.Disk, ID: ref.ID, CRC: ref.CRC, Length: ref.Size}
	method := wire.MethodGetBlob.WithLane(rpc.LaneBackground)
	_, data, err := method.CallWithPayload(ctx, s.index.GetTransport(), node.Address, request, nil)
	// The workers together can ask one node for more large blobs than it has memory for.
	for backoff := (wait.Backoff{}); isTransient(err) &&
		wait.Sleep(ctx, backoff.Advance(minRetryDelay, maxRetryDelay)) == nil; {
		_, data, err = method.CallWithPayload(ctx, s.index.GetTransport(), node.Address, request, nil)
	}
	if err != nil {
		return nil, err
	}
	if data.Len() == 0 || data.Len() != int(ref.Size) || model.ComputeCRC(data.Bytes) != ref.CRC {
		return nil, fmt.Errorf("the %d received bytes do not have the CRC %08x", data.Len(), ref.CRC)
	}
	if blobSeal.IsZero() {
		return data, nil
	}
	size := blobSeal.GetContentSize(ref)
	cipher := seal.NewCipher(s.keys[blobSeal.Key], blobSeal, size)
	data.Bytes, err = cipher.Open(cipher.LocateRange(0, size), data.Bytes)
	return data, err
}
