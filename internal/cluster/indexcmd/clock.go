package indexcmd

import (
	"slices"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
)

// Stamp is the leader's cluster time for a Batch.
type Stamp struct {
	_ struct{} `cbor:",toarray"`
	// Time is in milliseconds since the Unix epoch.
	Time int64
	// ResetIndex is the last model.ClockReset that the leader had applied. The index ignores Time after a later one.
	ResetIndex model.LogIndex
}

// HasTime is false for a nil stamp, and for that of a leader without a cluster time, as below model.Format5.
func (s *Stamp) HasTime() bool { return s != nil && s.Time != 0 }

// stampField is the part of a Batch that the leader adds.
type stampField struct {
	Stamp *Stamp `cbor:"580,keyasint,omitempty"`
}

// The first byte of a CBOR map with fewer than 24 pairs is their count plus emptyMapHeader.
const (
	emptyMapHeader    = 0xa0
	maxShortMapHeader = emptyMapHeader + 23
)

// AddStamp returns a copy of the encoded Batch, which has no Stamp, with stamp. It does not decode the commands.
// It returns a malformed batch unchanged, for the index to refuse.
func AddStamp(encoded []byte, stamp Stamp) []byte {
	if len(encoded) == 0 || encoded[0] < emptyMapHeader || encoded[0] >= maxShortMapHeader {
		return encoded
	}
	stamped := slices.Concat(encoded, codec.Marshal(stampField{&stamp})[1:])
	stamped[0]++
	return stamped
}

// ReadStampTime returns Stamp.Time of an encoded Batch, or zero if it has none.
func ReadStampTime(encoded []byte) int64 {
	var field stampField
	if codec.Unmarshal(encoded, &field) != nil || field.Stamp == nil {
		return 0
	}
	return field.Stamp.Time
}

// HasClientCommand reports whether a person or a signed request has caused a command of b. Only then does the sender's
// clock count as evidence of the time, since the store's own processes may share a wrong clock with the members.
func (b *Batch) HasClientCommand(isFromOperator bool) bool {
	for index := range b.Commands {
		command := &b.Commands[index]
		isReport := command.UpdateMirror != nil ||
			(command.UpdateSettings != nil && command.UpdateSettings.LastBackupAt != 0)
		if command.AccessKey.ID != "" || (isFromOperator && !isReport) {
			return true
		}
	}
	return false
}

// SetClock sets the cluster time and the time of the lifecycle rules. It needs model.Format5, and fails unless the
// members' clocks agree. The ModifiedAt of its result is the former cluster time.
type SetClock struct {
	// Time is the operator's clock, in milliseconds since the Unix epoch.
	Time int64 `cbor:"1,keyasint"`
}
