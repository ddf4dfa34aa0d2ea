package objects

import (
	"cmp"
	"context"
	"math/rand/v2"
	"strings"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
	"photostore/internal/gateway/dataclient"
)

// maxPartsPerDescriptor is enough for every object, because each part but the last exceeds half of a blob.
const maxPartsPerDescriptor = 4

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
	// multipart is seal.Descriptor.Multipart, and unrecordedParts are the parts that no descriptor has yet.
	multipart       *model.Object
	unrecordedParts []model.PartSummary
	// requester is nil unless the last blob ends a version.
	requester metaclient.Requester

	dataKey *model.DataKey
	label   dataclient.Label
	seals   model.Seals
	// hasLastBlob means that a disk may hold the blob with the summary.
	hasLastBlob bool
}

// outgoingBlob is a blob that is about to be written.
type outgoingBlob struct {
	data  *buffer.Buffer
	label dataclient.Label
	// cipher is nil unless data is to be sealed.
	cipher *seal.Cipher
	isLast bool
}

// allocateBlob returns a buffer of contentSize bytes that has room for their tags.
func allocateBlob(contentSize int) *buffer.Buffer {
	data := buffer.Get(model.ComputeSealedSize(contentSize))
	data.Bytes = data.Bytes[:contentSize]
	return data
}

func (s *sealer) start(ctx context.Context, store *Store, bucket, key string) (err error) {
	s.label = dataclient.Label{Bucket: bucket, Key: key}
	s.common.Transfer = rand.Uint64()
	s.common.Lineage = store.index.GetState().Lineage
	s.dataKey, err = store.keys.GetSealingKey(ctx)
	s.common.RecordsFailure = s.requester != nil && !s.common.IsSalvageCopy
	return err
}

// refreshKey adopts a rotation that happened while the body was read, unless a blob is already sealed.
func (s *sealer) refreshKey(ctx context.Context, keys Keys) (err error) {
	if len(s.seals) == 0 {
		s.dataKey, err = keys.GetSealingKey(ctx)
	}
	return err
}

// recordCondition truncates an If-Match that is too long to equal any entity tag.
func (s *sealer) recordCondition(condition indexcmd.Condition) {
	const maxIfMatchSize = 64
	s.common.IfMatch = strings.ToValidUTF8(condition.IfMatch[:min(len(condition.IfMatch), maxIfMatchSize)], "?")
	s.common.IfAbsent = condition.IfAbsent
}

// recordParts makes the descriptors tell salvage the entity tag, checksum and parts of version, whose body is the
// payload.
func (s *sealer) recordParts(version *model.Object) {
	if version != nil && version.PartCount > 0 {
		s.multipart = &model.Object{MD5: version.MD5, PartCount: version.PartCount, Checksum: version.Checksum}
		s.unrecordedParts = version.Parts
	}
}

// prepareBlob adds the next blob to s.seals. data comes from allocateBlob, and is not read yet.
// summary is nil for every blob but the last.
func (s *sealer) prepareBlob(data *buffer.Buffer, summary *model.Object) outgoingBlob {
	blob := outgoingBlob{data: data, label: s.label, isLast: summary != nil}
	descriptor, now := s.common, time.Now()
	descriptor.WrittenAt = time.Now().UnixMicro()
	descriptor.Index, descriptor.Summary = len(s.seals), summary
	partCount := min(len(s.unrecordedParts), maxPartsPerDescriptor)
	descriptor.Parts, s.unrecordedParts = s.unrecordedParts[:partCount], s.unrecordedParts[partCount:]
	if summary != nil {
		s.hasLastBlob, descriptor.Multipart = true, s.multipart
		trimAttributes(summary)
		if timing := cmp.Or(s.requester, metaclient.NoRequester).GetTiming(); !timing.ArrivedAt.IsZero() {
			descriptor.RequestAge = now.Sub(timing.ArrivedAt).Milliseconds()
			descriptor.OverdueTime = max(0, now.Sub(timing.DelayStart)-metaclient.MaxUndetectedDelay).Milliseconds()
		}
	}
	blob.cipher = seal.GenerateCipher(s.dataKey, data.Len())
	blob.label.Descriptor = blob.cipher.SealDescriptor(&descriptor, s.label.Bucket, s.label.Key)
	s.seals = append(s.seals, blob.cipher.GetSeal())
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

func (s *sealer) prepareLastBlob(data *buffer.Buffer, hashes PayloadHashes) outgoingBlob {
	summary := s.buildSummary(hashes)
	if s.common.IsSalvageCopy {
		// A later salvage matches the MD5 of the body with the single-part copies that release 0.3.0 has made.
		summary.MD5, summary.PartCount, summary.Checksum = hashes.MD5, 0, hashes.Checksum
	}
	return s.prepareBlob(data, &summary)
}

// buildSummary returns the payload's manifest without its key, blobs and parts.
func (s *sealer) buildSummary(hashes PayloadHashes) model.Object {
	summary := model.Object{Size: hashes.Size, MD5: hashes.MD5, Checksum: hashes.Checksum, Attributes: s.attributes}
	if s.original != nil {
		summary.MD5, summary.PartCount, summary.Checksum = s.original.MD5, s.original.PartCount, s.original.Checksum
	}
	return summary
}

// sealInPlace replaces the content, which nothing else may be reading, by the bytes to store.
func (b outgoingBlob) sealInPlace() {
	if b.cipher != nil {
		b.data.Bytes = b.cipher.Seal(b.data.Bytes)
	}
}
