package objects

import (
	"context"
	"math/rand/v2"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
	"photostore/internal/gateway/dataclient"
)

// Keys provides the key for new blobs. *keyring.Keyring implements it and documents the method.
type Keys interface {
	GetSealingKey(ctx context.Context) (*model.DataKey, error)
}

// sealer draws the seals and builds the descriptors of one transfer's blobs, in their order.
type sealer struct {
	// common has the fields that all descriptors share, and attributes belong to the last one.
	common     seal.Descriptor
	attributes model.Attributes
	// original is PutRequest.Original.
	original *model.Object

	dataKey *model.DataKey
	label   dataclient.Label
	seals   model.Seals
}

func (s *sealer) start(ctx context.Context, store *Store, bucket, key string) (err error) {
	s.label = dataclient.Label{Bucket: bucket, Key: key}
	s.common.Transfer = rand.Uint64()
	s.common.Lineage = store.index.GetState().Lineage
	s.dataKey, err = store.keys.GetSealingKey(ctx)
	return err
}

// refreshKey adopts a rotation that happened while the body was read, unless a blob is already sealed.
func (s *sealer) refreshKey(ctx context.Context, keys Keys) (err error) {
	if len(s.seals) == 0 {
		s.dataKey, err = keys.GetSealingKey(ctx)
	}
	return err
}

// drawSeal adds the next blob, whose content is complete, to s.seals.
func (s *sealer) drawSeal(blob *outgoingBlob) {
	blob.index, blob.label = len(s.seals), s.label
	blob.cipher = seal.GenerateCipher(s.dataKey, blob.contentSize)
	s.seals = append(s.seals, blob.cipher.GetSeal())
}

// describeBlob follows drawSeal. summary is nil for every blob but the last.
func (s *sealer) describeBlob(blob *outgoingBlob, summary *model.Object) {
	descriptor := s.common
	descriptor.WrittenAt = time.Now().UnixMicro()
	descriptor.Index, descriptor.Summary = blob.index, summary
	if summary != nil {
		trimAttributes(summary)
	}
	blob.label.Descriptor = blob.cipher.SealDescriptor(&descriptor, s.label.Bucket, s.label.Key)
}

// sealContent returns the next blob, ready to be written. The caller releases it.
func (s *sealer) sealContent(content []byte, summary *model.Object) *outgoingBlob {
	blob := allocateBlob(len(content))
	blob.appendContent(content)
	s.drawSeal(blob)
	s.describeBlob(blob, summary)
	blob.sealBlocks()
	return blob
}

// trimAttributes keeps the leading headers and tags that fit into a descriptor. Only an object that is
// near the limits of both has more, and only salvage misses the others.
func trimAttributes(summary *model.Object) {
	const otherFieldsSize, pairOverhead = 2 << 10, 6
	remainingSize := model.MaxDescriptorSize - otherFieldsSize
	for _, pairs := range [...]*[]model.Pair{&summary.Attributes.Headers, &summary.Attributes.Tags} {
		for index, pair := range *pairs {
			remainingSize -= len(pair.Name) + len(pair.Value) + pairOverhead
			if remainingSize < 0 {
				*pairs = (*pairs)[:index]
				break
			}
		}
	}
}

// buildSummary returns the payload's manifest without its key, blobs and parts.
func (s *sealer) buildSummary(hashes PayloadHashes) model.Object {
	summary := model.Object{Size: hashes.Size, MD5: hashes.MD5, Checksum: hashes.Checksum, Attributes: s.attributes}
	if s.original != nil {
		summary.MD5, summary.PartCount, summary.Checksum = s.original.MD5, s.original.PartCount, s.original.Checksum
	}
	return summary
}
