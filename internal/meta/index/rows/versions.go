package rows

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// Version is a row of TableCurrent or TableHistory.
type Version struct {
	model.Object
	// WrittenIndex is the log index that created the version (invariant I6). From model.Format4, a change of
	// the current version's tags or ACL renews it, and so does the removal that makes a version the newest.
	WrittenIndex model.LogIndex
	IsCurrent    bool
	// ChargedIndex is not stored. It is the log index of the last batch that has paid for decoding this copy.
	ChargedIndex model.LogIndex
}

// Encode returns the value of the row.
func (v *Version) Encode() []byte {
	const typicalRowSize = 128
	return v.AppendValue(make([]byte, 0, typicalRowSize))
}

// AppendValue appends the result of Encode to value.
func (v *Version) AppendValue(value []byte) []byte {
	return v.AppendManifest(binary.AppendUvarint(value, uint64(v.WrittenIndex)))
}

// DecodeVersion returns nil if value is nil.
func (r *Reader) DecodeVersion(key string, value []byte, source Table) *Version {
	if value == nil {
		return nil
	}
	row := new(Version)
	r.DecodeVersionInto(row, key, value, source, (*model.Object).DecodeManifest)
	return row
}

// ManifestDecoder is one of the decoding methods of model.Object.
type ManifestDecoder func(object *model.Object, key string, manifest []byte) error

// DecodeVersionInto overwrites row with the fields that decode reads.
func (r *Reader) DecodeVersionInto(row *Version, key string, value []byte, source Table, decode ManifestDecoder) {
	writtenIndex, manifest := r.DecodeUvarint(value)
	row.WrittenIndex, row.IsCurrent = model.LogIndex(writtenIndex), source == TableCurrent
	if err := decode(&row.Object, key, manifest); err != nil {
		r.RecordError(fmt.Errorf("decode a version of key %q: %w", key, err))
	}
}

// DecodeSummary decodes the fields of a version that a listing shows.
func (r *Reader) DecodeSummary(key string, value []byte) (object model.Object) {
	_, manifest := r.DecodeUvarint(value)
	r.RecordError(object.DecodeSummary(key, manifest))
	return object
}

// ReadCurrent returns the key's row in TableCurrent, or nil.
func (r *Reader) ReadCurrent(target indexcmd.ObjectKey) *Version {
	return r.DecodeVersion(target.Key, r.Get(TableCurrent.EncodeObjectKey(target)), TableCurrent)
}

// ReadHistory returns the selected version among those in TableHistory, or nil.
func (r *Reader) ReadHistory(target indexcmd.ObjectKey, version model.VersionID) *Version {
	switch version {
	case model.LatestVersion:
		return r.readNewestHistory(target)
	case model.NullVersion:
		value := r.Get(TableNullVersion.EncodeObjectKey(target))
		if value == nil {
			return nil
		}
		number, _ := r.DecodeUvarint(value)
		version = model.VersionID(number)
	}
	return r.DecodeVersion(target.Key, r.Get(EncodeHistoryKey(target, version)), TableHistory)
}

// FindVersion returns the selected version of a key whose row in TableCurrent is current, or nil.
func (r *Reader) FindVersion(
	bucket *model.Bucket, key string, current *Version, version model.VersionID,
) *Version {
	if current != nil && (version == model.LatestVersion || version == current.Version ||
		version == model.NullVersion && current.IsNullVersion) {
		return current
	}
	if bucket.Versioning == model.VersioningOff {
		return nil
	}
	return r.ReadHistory(indexcmd.ObjectKey{Bucket: bucket.ID, Key: key}, version)
}

// ScanVersions yields the rows of TableCurrent and then of TableHistory, from the row key start on.
func (r *Reader) ScanVersions(start []byte) func(yield func(key, value []byte) bool) {
	return func(yield func(key, value []byte) bool) {
		for _, source := range []Table{TableCurrent, TableHistory} {
			lower := slices.MaxFunc([][]byte{start, source.EncodePrefix()}, bytes.Compare)
			upper := ComputePrefixEnd(source.EncodePrefix())
			if bytes.Compare(lower, upper) >= 0 {
				continue
			}
			for key, value := range r.ScanRange(lower, upper) {
				if !yield(key, value) {
					return
				}
			}
		}
	}
}
