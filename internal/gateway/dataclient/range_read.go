package dataclient

import (
	"context"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
	"photostore/internal/cluster/wire"
)

// KeySource provides the keys of sealed blobs. *keyring.Keyring implements it.
type KeySource interface {
	GetKey(ctx context.Context, id model.DataKeyID) (*model.DataKey, error)
}

// rangeRead maps a range of a blob's content to the stored bytes that hold it, and back.
type rangeRead struct {
	blob model.BlobRef
	// span is what a data node is asked for, and contentLength what the caller asked for.
	span          seal.Span
	contentLength int
	// cipher is nil unless the blob is sealed.
	cipher *seal.Cipher
	// isDecodingInput means that the bytes serve another blob's read, so they do not belong in a flash cache.
	isDecodingInput bool

	// A data node refuses the read if its disk cannot finish it by diskDeadline. Both are values of Client.getTime.
	startedAt, diskDeadline time.Duration
}

func (c *Client) planRead(
	ctx context.Context, blob model.BlobRef, blobSeal model.Seal, offset, length int,
) (rangeRead, error) {
	read := rangeRead{blob: blob, span: seal.Span{Offset: offset, Length: length}, contentLength: length}
	if blobSeal.IsZero() {
		return read, nil
	}
	key, err := c.keys.GetKey(ctx, blobSeal.Key)
	if err != nil {
		return read, err
	}
	read.cipher = seal.NewCipher(key, blobSeal, blobSeal.GetContentSize(blob))
	read.span = read.cipher.LocateRange(offset, length)
	return read, nil
}

func (r *rangeRead) startTimeouts(now, diskWait time.Duration) {
	r.startedAt, r.diskDeadline = now, now+diskWait
}

// canBypassTLS reports whether the bytes are sealed, and enough to repay the system calls of a sendfile.
func (r *rangeRead) canBypassTLS() bool {
	return r.cipher != nil && r.span.Length >= wire.BulkPayloadSize
}

// extractContent verifies a data node's answer, and reduces data to the requested content.
//
// The tags alone verify any range of a sealed blob. An unsealed blob is checked against its CRC in
// the index. For a part of one, the data node has checked the covering blocks, and TLS protects them.
func (r *rangeRead) extractContent(data *buffer.Buffer) error {
	switch {
	case data.Len() != r.span.Length:
		return model.Errorf(model.CodeBlobCorrupt, "received %d bytes instead of %d", data.Len(), r.span.Length)
	case r.cipher != nil:
		content, err := r.cipher.Open(r.span, data.Bytes)
		if err != nil {
			return err
		}
		data.Bytes = content[r.span.SkippedSize:][:r.contentLength]
	case r.span.Length == int(r.blob.Size) && model.ComputeCRC(data.Bytes) != r.blob.CRC:
		return model.Errorf(model.CodeBlobCorrupt, "the received bytes do not have the CRC %08x", r.blob.CRC)
	}
	return nil
}
