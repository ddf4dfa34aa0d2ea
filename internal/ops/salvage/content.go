package salvage

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
)

// hasContentOf reports whether found, which has the size of version, has its content. It needs none of the
// version's blobs: it seals the content as they were sealed, and compares the CRCs in the manifest. Those depend on
// the data key, so a client cannot craft a collision. The sealed bytes reuse nonces, and must never be stored or sent.
func (s *salvager) hasContentOf(ctx context.Context, found *upload, version *model.Object) (bool, error) {
	if found.last.ResealedVersion == version.Version {
		return true, nil
	}
	content := &contentReader{ctx: ctx, salvager: s, pieces: found.pieces}
	for index, blob := range version.Blobs {
		blobSeal := version.Seals.GetSeal(index)
		data := make([]byte, blobSeal.GetContentSize(blob), blob.Size)
		if _, err := io.ReadFull(content, data); err != nil {
			return false, err
		}
		if key := s.keys[blobSeal.Key]; key != nil {
			data = seal.NewCipher(key, blobSeal, len(data)).Seal(data)
		} else if !blobSeal.IsZero() {
			return false, fmt.Errorf("data key %s was created during the run", blobSeal.Key)
		}
		if model.ComputeCRC(data) != blob.CRC {
			return false, nil
		}
	}
	return true, nil
}

// hasEqualContent is false if either upload is unreadable.
func (s *salvager) hasEqualContent(ctx context.Context, first, second *upload) bool {
	var digests [2][sha256.Size]byte
	for index, found := range []*upload{first, second} {
		hash := sha256.New()
		if _, err := io.Copy(hash, &contentReader{ctx: ctx, salvager: s, pieces: found.pieces}); err != nil {
			return false
		}
		hash.Sum(digests[index][:0])
	}
	return digests[0] == digests[1]
}
