package model

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
)

// The limits of AttributeHistory.Former, which every lookup of the version carries. One element may exceed the size.
const (
	MaxFormerAttributesCount = 8
	maxFormerAttributesSize  = 4 << 10
)

// The flags of encoded FormerAttributes.
const (
	flagFormerPublic = 1 << iota
	flagRemovedTags
)

// AttributeHistory records the changes to a version's tags and ACL. It is replaced, never modified. Its times are in
// milliseconds since the Unix epoch.
type AttributeHistory struct {
	// ChangedAt is the time of the last change.
	ChangedAt int64
	// Former has the states that are still known, oldest first.
	Former []FormerAttributes
	// AddedTagMask has bit n set if the version's tag n is not sealed in the descriptor of its last blob.
	AddedTagMask uint64
	// SealedTagRemovedAt is at most the time at which the version first lost a tag that its last blob holds, or zero.
	SealedTagRemovedAt int64
}

// FormerAttributes are the tags and the ACL of a version from SetAt, which is zero for the first, until ReplacedAt.
// SetAt exceeds ReplacedAt if the clock of the first change was fast, or that of a later one was slow.
type FormerAttributes struct {
	SetAt, ReplacedAt int64
	Tags              []Pair
	IsPublic          bool
	// HasRemovedTags means that the version now lacks one of Tags.
	HasRemovedTags bool
}

// RecordAttributeChange precedes a change of the ACL, or of the tags to newTags. With keepsFormer it stores their
// values, and then drops the states of the shortest duration that exceed the limits.
func (o *Object) RecordAttributeChange(changedAt int64, newTags []Pair, keepsFormer bool) {
	o.recordChange(changedAt, newTags, keepsFormer, false)
}

// RecordACLChange is RecordAttributeChange for a change that keeps the tags. It drops no state with removed tags, so
// that the right to set an ACL destroys none. It keeps the longest of the other states even beyond the limits, so
// that an undo can return to the former ACL. It needs Format6.
func (o *Object) RecordACLChange(changedAt int64, keepsFormer bool) {
	o.recordChange(changedAt, o.Attributes.Tags, keepsFormer, true)
}

// HasRoomForTagChange reports whether RecordAttributeChange would keep every former state.
func (o *Object) HasRoomForTagChange(changedAt int64, newTags []Pair) bool {
	if o.History == nil {
		return true
	}
	edited := *o
	edited.RecordAttributeChange(changedAt, newTags, true)
	return len(edited.History.Former) > len(o.History.Former)
}

func (o *Object) recordChange(changedAt int64, newTags []Pair, keepsFormer, sparesRemovedTags bool) {
	var history AttributeHistory
	if o.History != nil {
		history = *o.History
	}
	replaced := FormerAttributes{
		SetAt: history.ChangedAt, ReplacedAt: changedAt,
		Tags: o.Attributes.Tags, IsPublic: o.Attributes.IsPublic,
	}
	history.ChangedAt, history.Former = replaced.ReplacedAt, slices.Clone(history.Former)
	// The earlier changes preceded this one, so no state was replaced later. SetAt keeps the contradicting time.
	history.SealedTagRemovedAt = min(history.SealedTagRemovedAt, changedAt)
	for index := range history.Former {
		former := &history.Former[index]
		former.ReplacedAt = min(former.ReplacedAt, changedAt)
	}
	history.trackSealedTags(o.Attributes.Tags, newTags, history.ChangedAt)
	if keepsFormer {
		history.Former = append(history.Former, replaced)
	}
	for len(history.Former) > MaxFormerAttributesCount ||
		(len(history.Former) > 1 && len(history.appendEncoding(nil)) > maxFormerAttributesSize) {
		durations, droppableCount := make([]int64, len(history.Former)), len(history.Former)
		for index, former := range history.Former {
			durations[index] = former.ReplacedAt - max(former.SetAt, o.GetWriteTime())
			coversInversion := func(later FormerAttributes) bool {
				return later.SetAt >= former.SetAt && later.ReplacedAt <= former.ReplacedAt
			}
			if former.SetAt > former.ReplacedAt && !slices.ContainsFunc(history.Former[index+1:], coversInversion) {
				durations[index] = former.SetAt - former.ReplacedAt // The undo of release 0.4.0 needs this state.
			}
			if sparesRemovedTags && former.HasRemovedTags {
				durations[index], droppableCount = math.MaxInt64, droppableCount-1
			}
		}
		if droppableCount <= 1 {
			break
		}
		shortest := slices.Index(durations, slices.Min(durations))
		history.Former = slices.Delete(history.Former, shortest, shortest+1)
	}
	for index := range history.Former {
		former := &history.Former[index]
		former.HasRemovedTags = slices.ContainsFunc(former.Tags,
			func(tag Pair) bool { return !slices.Contains(newTags, tag) })
	}
	o.History = &history
}

func (h *AttributeHistory) trackSealedTags(oldTags, newTags []Pair, removedAt int64) {
	addedTagMask := uint64(1)<<len(newTags) - 1
	for oldIndex, tag := range oldTags {
		if h.AddedTagMask&(1<<oldIndex) != 0 {
			continue
		}
		if newIndex := slices.Index(newTags, tag); newIndex >= 0 {
			addedTagMask &^= 1 << newIndex
		} else if h.SealedTagRemovedAt == 0 {
			h.SealedTagRemovedAt = removedAt
		}
	}
	h.AddedTagMask = addedTagMask
}

// HasRemovedSealedTag reports whether the version's blobs hold a tag that it has lost. h may be nil.
func (h *AttributeHistory) HasRemovedSealedTag() bool { return h != nil && h.SealedTagRemovedAt != 0 }

// CopyForSharedBlobs returns the history of a new version with the same blobs and tags. h and the result may be nil.
func (h *AttributeHistory) CopyForSharedBlobs() *AttributeHistory {
	if h == nil || (h.SealedTagRemovedAt == 0 && h.AddedTagMask == 0) {
		return nil
	}
	return &AttributeHistory{AddedTagMask: h.AddedTagMask, SealedTagRemovedAt: h.SealedTagRemovedAt}
}

// ReplaceAttributes gives a new version other attributes than those of the manifest from which it has its blobs.
// A sealed tag that it loses was removed at removedAt or later.
func (o *Object) ReplaceAttributes(attributes Attributes, removedAt int64) {
	if !slices.Equal(o.Attributes.Tags, attributes.Tags) {
		o.History = new(*cmp.Or(o.History, &AttributeHistory{}))
		o.History.trackSealedTags(o.Attributes.Tags, attributes.Tags, removedAt)
	}
	o.Attributes = attributes
}

// RecordRemovedHeaders counts a header of formerAttributes that o lacks as a removed sealed tag, because the blobs
// hold it too. It was removed at removedAt or later. Only Format5 records that, and for every header.
func (o *Object) RecordRemovedHeaders(formerAttributes Attributes, removedAt int64) {
	isRemoved := func(header Pair) bool { return !slices.Contains(o.Attributes.Headers, header) }
	if !o.History.HasRemovedSealedTag() && slices.ContainsFunc(formerAttributes.Headers, isRemoved) {
		o.History = new(*cmp.Or(o.History, &AttributeHistory{}))
		o.History.SealedTagRemovedAt = removedAt
	}
}

// Includes reports whether a has every tag and every header of other. It ignores the directives for caches, which
// say nothing about a person, so that a change of theirs needs no erasure.
func (a Attributes) Includes(other Attributes) bool {
	lacksHeader := func(header Pair) bool {
		return header.Name != "cache-control" && header.Name != "expires" && !slices.Contains(a.Headers, header)
	}
	lacksTag := func(tag Pair) bool { return !slices.Contains(a.Tags, tag) }
	return !slices.ContainsFunc(other.Headers, lacksHeader) && !slices.ContainsFunc(other.Tags, lacksTag)
}

// RecordSealedTags follows a replacement of the version's blobs by ones that hold sealedTags.
func (o *Object) RecordSealedTags(sealedTags []Pair) {
	if o.History != nil || !slices.Equal(sealedTags, o.Attributes.Tags) {
		o.History = new(*cmp.Or(o.History, &AttributeHistory{}))
		o.History.AddedTagMask, o.History.SealedTagRemovedAt = 0, 0
		o.History.trackSealedTags(sealedTags, o.Attributes.Tags, o.GetWriteTime())
	}
}

// FindAttributesAt returns the attributes that the version had at targetTime, and when they were replaced, or zero.
// isKnown is false if its history lacks them.
func (o *Object) FindAttributesAt(targetTime int64) (attributes Attributes, replacedAt int64, isKnown bool) {
	attributes = o.Attributes
	if o.History == nil || o.History.ChangedAt <= targetTime {
		return attributes, 0, true
	}
	for _, former := range o.History.Former {
		if former.SetAt <= targetTime && targetTime < former.ReplacedAt {
			attributes.Tags, attributes.IsPublic = former.Tags, former.IsPublic
			return attributes, former.ReplacedAt, true
		}
	}
	return attributes, 0, false
}

// GetTagsReplacedAt returns when the oldest removed tags in h or in the blobs were replaced, or zero. h may be nil.
func (h *AttributeHistory) GetTagsReplacedAt() int64 {
	if h == nil {
		return 0
	}
	for _, former := range h.Former {
		if former.HasRemovedTags && (h.SealedTagRemovedAt == 0 || former.ReplacedAt < h.SealedTagRemovedAt) {
			return former.ReplacedAt
		}
	}
	return h.SealedTagRemovedAt
}

func (h *AttributeHistory) appendEncoding(data []byte) []byte {
	data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(h.ChangedAt)), uint64(len(h.Former)))
	for _, former := range h.Former {
		var flags byte
		if former.IsPublic {
			flags |= flagFormerPublic
		}
		if former.HasRemovedTags {
			flags |= flagRemovedTags
		}
		data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(former.SetAt)), uint64(former.ReplacedAt))
		data = appendPairs(append(data, flags), former.Tags)
	}
	return binary.AppendUvarint(binary.AppendUvarint(data, h.AddedTagMask), uint64(h.SealedTagRemovedAt))
}

func (r *fieldReader) readAttributeHistory() *AttributeHistory {
	const minElementSize = 4
	history := &AttributeHistory{ChangedAt: int64(r.readUvarint())}
	history.Former = readList(r, minElementSize, func() FormerAttributes {
		former := FormerAttributes{SetAt: int64(r.readUvarint()), ReplacedAt: int64(r.readUvarint())}
		flags := r.readBounded(flagFormerPublic | flagRemovedTags)
		former.IsPublic, former.HasRemovedTags = flags&flagFormerPublic != 0, flags&flagRemovedTags != 0
		former.Tags = r.readPairs()
		return former
	})
	history.AddedTagMask, history.SealedTagRemovedAt = r.readUvarint(), int64(r.readUvarint())
	return history
}

// HashBucketName has few results, which bounds the size of a map in the header of the index.
func HashBucketName(name string) uint8 {
	const hashCount = 64
	return uint8(ComputeCRC([]byte(name)) % hashCount)
}
