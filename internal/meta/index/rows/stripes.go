package rows

import (
	"encoding/binary"
	"fmt"
	"iter"
	"time"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// Stripe is a row of TableStripe.
type Stripe struct {
	_      struct{} `cbor:",toarray"`
	Stripe model.Stripe
	// LiveMask has bit i set while the row of member i in TableLocation names this stripe.
	LiveMask uint16
	// DamagedIn, unless nil, is the generation of the stripe's row in TableDamagedStripe.
	DamagedIn *model.Generation
}

// StripeDamage is a row of TableDamagedStripe.
type StripeDamage struct {
	_ struct{} `cbor:",toarray"`
	// Uptime is when the first member left. The generation gives no age, since its length follows the grace period.
	Uptime time.Duration
}

// LiveMembers yields the members that have not left the stripe.
func (s *Stripe) LiveMembers() iter.Seq[model.BlobRef] {
	return func(yield func(model.BlobRef) bool) {
		for shard, member := range s.Stripe.Members {
			if s.LiveMask&(1<<shard) != 0 && !yield(member) {
				return
			}
		}
	}
}

// FindFirstLiveShard returns the shard of the first of LiveMembers, or the number of members if none lives.
func (s *Stripe) FindFirstLiveShard() (shard uint8) {
	for int(shard) < len(s.Stripe.Members) && s.LiveMask&(1<<shard) == 0 {
		shard++
	}
	return shard
}

func encodeGroupPrefix(group model.GroupID) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 1+blobIDSize), byte(TableStripe)), uint32(group))
}

// EncodeStripeKey returns the key in TableStripe of a stripe or of one of its fragments. The stripes of a group have
// the order of their fragments in each slot.
func EncodeStripeKey(id model.BlobID) []byte {
	key := binary.BigEndian.AppendUint32(encodeGroupPrefix(id.GetGroup()), uint32(id.GetGeneration()))
	return append(key, id[8:]...)
}

// EncodeLocationKey returns a key of TableLocation.
func EncodeLocationKey(id model.BlobID) []byte { return append(TableLocation.EncodePrefix(), id[:]...) }

// EncodeQueueKey returns a key of TableCodingQueue.
func EncodeQueueKey(blob model.BlobRef) []byte {
	return TableCodingQueue.EncodeOwnedBlobKey(uint64(blob.Size), blob.ID)
}

func (r *Reader) decodeStripe(value []byte) *Stripe {
	row := DecodeRecord[Stripe](r, value)
	if row == nil {
		return nil
	}
	if err := row.Stripe.Validate(); err != nil {
		r.RecordError(fmt.Errorf("the index has an invalid stripe: %w", err))
		return nil
	}
	return row
}

// FindStripe returns the stripe of a fragment, or that in which a blob lives. It returns nil if there is none.
func (r *Reader) FindStripe(id model.BlobID) *Stripe {
	if id.IsFragment() {
		return r.decodeStripe(r.Get(EncodeStripeKey(id)))
	}
	location := r.Get(EncodeLocationKey(id))
	if location == nil {
		return nil
	}
	if len(location) == blobIDSize {
		if row := r.decodeStripe(r.Get(EncodeStripeKey(model.BlobID(location)))); row != nil {
			if shard := row.Stripe.FindMember(id); shard >= 0 && row.LiveMask&(1<<shard) != 0 {
				return row
			}
		}
	}
	r.RecordError(fmt.Errorf("the location of blob %s names no stripe in which it lives", id))
	return nil
}

// ScanBlobs yields the blobs of a partition, or the fragments of a slot, in ID order from from, inclusive.
func (r *Reader) ScanBlobs(partition model.PartitionID, from model.BlobID) iter.Seq[model.BlobRef] {
	if partition.IsSlot() {
		return r.scanFragments(partition, from)
	}
	return func(yield func(model.BlobRef) bool) {
		end := ComputePrefixEnd(EncodeBlobPrefix(partition))
		for key, value := range r.ScanRange(EncodeBlobKey(partition, from), end) {
			if !yield(r.DecodeBlob(key, value)) {
				return
			}
		}
	}
}

func (r *Reader) scanFragments(partition model.PartitionID, from model.BlobID) iter.Seq[model.BlobRef] {
	group, slot := partition.LocateSlot()
	first := model.NewStripeID(from.GetGeneration(), group, [8]byte{})
	if from.Partition(1) == partition {
		first = from
	}
	return func(yield func(model.BlobRef) bool) {
		for row := range r.ScanGroup(first) {
			if slot >= row.Stripe.Code.GetSlotCount() {
				return
			}
			fragment := row.Stripe.GetFragment(row.Stripe.GetShard(slot))
			if fragment.Size > 0 && fragment.ID.Compare(from) >= 0 && !yield(fragment) {
				return
			}
		}
	}
}

// ScanGroup yields the stripes from the ID from, inclusive, to the end of its group.
func (r *Reader) ScanGroup(from model.BlobID) iter.Seq[*Stripe] {
	return func(yield func(*Stripe) bool) {
		for _, value := range r.ScanRange(EncodeStripeKey(from), ComputePrefixEnd(encodeGroupPrefix(from.GetGroup()))) {
			if row := r.decodeStripe(value); row == nil || !yield(row) {
				return
			}
		}
	}
}

// ScanDamagedStripes yields the stripes of TableDamagedStripe from the position from, inclusive.
func (r *Reader) ScanDamagedStripes(from indexquery.DamagePosition) iter.Seq[*Stripe] {
	first := TableDamagedStripe.EncodeOwnedBlobKey(uint64(from.Generation), from.Stripe)
	return func(yield func(*Stripe) bool) {
		for key := range r.ScanRange(first, ComputePrefixEnd(TableDamagedStripe.EncodePrefix())) {
			if row := r.FindStripe(DecodeBlobID(key)); row != nil && !yield(row) {
				return
			}
		}
	}
}

// queueValue is a row of TableCodingQueue.
type queueValue struct {
	_      struct{} `cbor:",toarray"`
	CRC    uint32
	Reason indexquery.QueueReason
	Since  model.Generation
}

// EncodeQueuedBlob returns a row of TableCodingQueue.
func EncodeQueuedBlob(queued indexquery.QueuedBlob) (key, value []byte) {
	return EncodeQueueKey(queued.Blob),
		codec.Marshal(queueValue{CRC: queued.Blob.CRC, Reason: queued.Reason, Since: queued.Since})
}

// DecodeQueuedBlob returns nil if value is nil.
func (r *Reader) DecodeQueuedBlob(key, value []byte) *indexquery.QueuedBlob {
	stored := DecodeRecord[queueValue](r, value)
	if stored == nil {
		return nil
	}
	blob := model.BlobRef{ID: DecodeBlobID(key), Size: uint32(DecodeNumber(key)), CRC: stored.CRC}
	return &indexquery.QueuedBlob{Blob: blob, Reason: stored.Reason, Since: stored.Since}
}

// ReadQueuedBlob returns the row of TableCodingQueue for the ID and size of blob, or nil.
func (r *Reader) ReadQueuedBlob(blob model.BlobRef) *indexquery.QueuedBlob {
	key := EncodeQueueKey(blob)
	return r.DecodeQueuedBlob(key, r.Get(key))
}
