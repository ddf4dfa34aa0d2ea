package rows

import (
	"encoding/binary"
	"time"

	"photostore/internal/cluster/model"
)

// AttemptPeriod is the uptime after which TableSignedChange and TableRetry begin a new period. They keep the
// previous one too. A signature is valid for 15 minutes on each side of its date.
const AttemptPeriod = 30 * time.Minute

// SignedChange is a row of TableSignedChange: a command that succeeded, under one of its indexcmd.Attempt.Scopes.
type SignedChange struct {
	SignedAt, Fingerprint uint32
	Index                 model.LogIndex
	// Time is the timestamp of the command's batch.
	Time int64
}

// EncodeKey returns the row's key. The rows of a scope sort by SignedAt, so a write needs no read.
func (c SignedChange) EncodeKey(period, scope uint64) []byte {
	key := binary.BigEndian.AppendUint64(TableSignedChange.allocateKey(period, 8+4+4), scope)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(key, c.SignedAt), c.Fingerprint)
}

// Encode returns the row's value.
func (c SignedChange) Encode() []byte {
	value := binary.AppendUvarint(make([]byte, 0, 2*binary.MaxVarintLen64), uint64(c.Index))
	return binary.AppendUvarint(value, uint64(c.Time))
}

// ScanSignedChanges yields the rows of scope in period whose SignedAt is after signedAt, by ascending SignedAt.
func (r *Reader) ScanSignedChanges(period, scope uint64, signedAt uint32) func(yield func(SignedChange) bool) {
	return func(yield func(SignedChange) bool) {
		prefix := TableSignedChange.EncodeNumbers(period, scope)
		lower := SignedChange{SignedAt: signedAt + 1}.EncodeKey(period, scope)
		for key, value := range r.ScanRange(lower, ComputePrefixEnd(prefix)) {
			suffix := key[len(prefix):]
			change := SignedChange{
				SignedAt: binary.BigEndian.Uint32(suffix), Fingerprint: binary.BigEndian.Uint32(suffix[4:]),
			}
			if !yield(r.decodeSignedChange(change, value)) {
				return
			}
		}
	}
}

// PeriodScope names the rows of TableSignedChange that a late command reads with one seek.
type PeriodScope struct{ Period, Scope uint64 }

// DecodePeriodScope decodes the beginning of a key of TableSignedChange.
func DecodePeriodScope(rowKey []byte) PeriodScope {
	return PeriodScope{DecodeNumber(rowKey), binary.BigEndian.Uint64(rowKey[NumberKeySize:])}
}

// HasSignedChange reports whether scope has a row whose SignedAt is at least signedAt.
func (r *Reader) HasSignedChange(scope PeriodScope, signedAt uint32) bool {
	lower := SignedChange{SignedAt: signedAt}.EncodeKey(scope.Period, scope.Scope)
	value, _ := r.ReadFirst(lower, ComputePrefixEnd(TableSignedChange.EncodeNumbers(scope.Period, scope.Scope)))
	return value != nil
}

// ReadSignedChange completes the row that has the SignedAt and the Fingerprint of key. Without one, Index is zero.
func (r *Reader) ReadSignedChange(period, scope uint64, key SignedChange) SignedChange {
	if value := r.Get(key.EncodeKey(period, scope)); value != nil {
		return r.decodeSignedChange(key, value)
	}
	return key
}

func (r *Reader) decodeSignedChange(change SignedChange, value []byte) SignedChange {
	index, rest := r.DecodeUvarint(value)
	timestamp, _ := r.DecodeUvarint(rest)
	change.Index, change.Time = model.LogIndex(index), int64(timestamp)
	return change
}

// Retry is a row of TableRetry: the highest attempt of an SDK call, if that is not the first.
type Retry struct {
	Number   uint16
	SignedAt uint32
}

// Encode returns the row's value.
func (r Retry) Encode() []byte {
	return binary.AppendUvarint(binary.AppendUvarint(nil, uint64(r.Number)), uint64(r.SignedAt))
}

// ReadRetry returns the zero value if call has no row in period.
func (r *Reader) ReadRetry(period, call uint64) Retry {
	value := r.Get(TableRetry.EncodeNumbers(period, call))
	if value == nil {
		return Retry{}
	}
	number, rest := r.DecodeUvarint(value)
	signedAt, _ := r.DecodeUvarint(rest)
	return Retry{uint16(number), uint32(signedAt)}
}

// DecodeRetryKey decodes a key of TableRetry.
func DecodeRetryKey(rowKey []byte) (period, call uint64) {
	return DecodeNumber(rowKey), binary.BigEndian.Uint64(rowKey[NumberKeySize:])
}
