package rows

import (
	"encoding/binary"
	"fmt"
	"time"

	"photostore/internal/cluster/change"
	"photostore/internal/cluster/model"
)

// TableDestructionLog has one row for each log entry that has recorded changes. The keys ascend, so a row costs
// one write at the end of its table, and one range deletion drops many.

// ChangeLogState is the part of the log that the header holds.
type ChangeLogState struct {
	Horizon change.Horizon `cbor:"1,keyasint,omitzero"`
	// WrittenBytes sums the sizes of all changes that were ever recorded.
	WrittenBytes uint64 `cbor:"2,keyasint,omitempty"`
}

// ChangeRow begins the value of a row. The encoded changes follow it.
type ChangeRow struct {
	// Index is the row's key.
	Index model.LogIndex
	// Time and Uptime are those of the header.
	Time   int64
	Uptime time.Duration
	// Offset is ChangeLogState.WrittenBytes before the row.
	Offset uint64
}

// Encode returns the value of a row with encodedChanges, which are results of AppendChange.
func (c ChangeRow) Encode(encodedChanges []byte) []byte {
	value := make([]byte, 0, 3*binary.MaxVarintLen64+len(encodedChanges))
	value = binary.AppendUvarint(binary.AppendUvarint(value, uint64(c.Time)), uint64(c.Uptime.Milliseconds()))
	return append(binary.AppendUvarint(value, c.Offset), encodedChanges...)
}

// The flags of an encoded change. Those of a PUT fit into one byte.
const (
	// flagVersionIsCurrent and flagDestroysVersion replace a field that would repeat change.Change.Version.
	flagVersionIsCurrent = 1 << iota
	flagDestroysVersion
	flagReplacedVersion
	flagCurrentVersion
	flagDestroyed
	flagExpiry
	flagSetsTags
	flagSetsACL
)

// The flags of an encoded change.Version.
const (
	flagNullVersion = 1 << iota
	flagDeleteMarker
	flagPublic
)

func selectFlag(flag uint64, isSet bool) uint64 {
	if isSet {
		return flag
	}
	return 0
}

// AppendChange appends every field of recorded except LogIndex and Time, which its row has.
func AppendChange(data []byte, recorded *change.Change) []byte {
	isCurrent, isDestroyed := recorded.CurrentVersion == recorded.Version.ID, recorded.Destroyed == recorded.Version
	flags := selectFlag(flagVersionIsCurrent, isCurrent) | selectFlag(flagDestroysVersion, isDestroyed) |
		selectFlag(flagReplacedVersion, recorded.ReplacedVersion != 0) |
		selectFlag(flagCurrentVersion, recorded.CurrentVersion != 0 && !isCurrent) |
		selectFlag(flagDestroyed, recorded.Destroyed.ID != 0 && !isDestroyed) |
		selectFlag(flagExpiry, recorded.IsExpiry) | selectFlag(flagSetsTags, recorded.SetsTags) |
		selectFlag(flagSetsACL, recorded.SetsACL)
	for _, number := range [...]uint64{
		flags, uint64(recorded.Position), uint64(recorded.Kind), uint64(recorded.Bucket), uint64(len(recorded.Key)),
	} {
		data = binary.AppendUvarint(data, number)
	}
	data = appendChangedVersion(append(data, recorded.Key...), &recorded.Version, recorded.Time)
	if flags&flagReplacedVersion != 0 {
		data = binary.AppendUvarint(data, uint64(recorded.ReplacedVersion))
	}
	if flags&flagCurrentVersion != 0 {
		data = binary.AppendUvarint(data, uint64(recorded.CurrentVersion))
	}
	if flags&flagDestroyed != 0 {
		data = appendChangedVersion(data, &recorded.Destroyed, recorded.Time)
	}
	return data
}

func appendChangedVersion(data []byte, version *change.Version, now int64) []byte {
	flags := selectFlag(flagNullVersion, version.IsNullVersion) | selectFlag(flagDeleteMarker, version.IsDeleteMarker) |
		selectFlag(flagPublic, version.IsPublic)
	age := now - version.WrittenAt
	for _, number := range [...]uint64{flags, uint64(version.ID), uint64(age), uint64(version.Size)} {
		data = binary.AppendUvarint(data, number)
	}
	return data
}

// changeDecoder consumes the value of a row. After an error, every read returns zero.
type changeDecoder struct {
	reader *Reader
	data   []byte
}

func (d *changeDecoder) readNumber() (number uint64) {
	number, d.data = d.reader.DecodeUvarint(d.data)
	return number
}

func (d *changeDecoder) readKey() string {
	size := d.readNumber()
	if size > uint64(len(d.data)) {
		d.reader.RecordError(fmt.Errorf("a changed key has %d bytes, expected at most %d", size, len(d.data)))
		d.data = nil
		return ""
	}
	key := string(d.data[:size])
	d.data = d.data[size:]
	return key
}

func (d *changeDecoder) readVersion(now int64) change.Version {
	flags := d.readNumber()
	return change.Version{
		ID: model.VersionID(d.readNumber()), WrittenAt: now - int64(d.readNumber()), Size: int64(d.readNumber()),
		IsNullVersion: flags&flagNullVersion != 0, IsDeleteMarker: flags&flagDeleteMarker != 0,
		IsPublic: flags&flagPublic != 0,
	}
}

func (d *changeDecoder) readRow(key []byte) ChangeRow {
	return ChangeRow{
		Index: model.LogIndex(DecodeNumber(key)), Time: int64(d.readNumber()),
		Uptime: time.Duration(d.readNumber()) * time.Millisecond, Offset: d.readNumber(),
	}
}

// DecodeChanges returns the changes of a row.
func (r *Reader) DecodeChanges(key, value []byte) (changes []change.Change) {
	d := changeDecoder{r, value}
	for row := d.readRow(key); len(d.data) > 0; {
		flags := d.readNumber()
		recorded := change.Change{
			LogIndex: row.Index, Position: int(d.readNumber()), Time: row.Time, Kind: change.Kind(d.readNumber()),
			Bucket: model.BucketID(d.readNumber()), Key: d.readKey(), Version: d.readVersion(row.Time),
			IsExpiry: flags&flagExpiry != 0, SetsTags: flags&flagSetsTags != 0, SetsACL: flags&flagSetsACL != 0,
		}
		if flags&flagReplacedVersion != 0 {
			recorded.ReplacedVersion = model.VersionID(d.readNumber())
		}
		if flags&flagVersionIsCurrent != 0 {
			recorded.CurrentVersion = recorded.Version.ID
		} else if flags&flagCurrentVersion != 0 {
			recorded.CurrentVersion = model.VersionID(d.readNumber())
		}
		if flags&flagDestroysVersion != 0 {
			recorded.Destroyed = recorded.Version
		} else if flags&flagDestroyed != 0 {
			recorded.Destroyed = d.readVersion(row.Time)
		}
		changes = append(changes, recorded)
	}
	return changes
}

// FindChangeRow returns the first row after the log index after, or nil.
func (r *Reader) FindChangeRow(after model.LogIndex) *ChangeRow {
	for key, value := range r.ScanChanges(after) {
		return new((&changeDecoder{r, value}).readRow(key))
	}
	return nil
}

// ScanChanges yields the rows after the log index after.
func (r *Reader) ScanChanges(after model.LogIndex) func(yield func(key, value []byte) bool) {
	const table = TableDestructionLog
	return r.ScanRange(ComputeSuccessor(table.EncodeNumber(uint64(after))), ComputePrefixEnd(table.EncodePrefix()))
}
