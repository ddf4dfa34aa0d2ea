package rows

import "photostore/internal/cluster/model"

// ChangeHash is the hash of an object key, of a bucket name or of an uploadScope.
//
// Invariant I6 needs the log index of the last change to each of them. A write leaves it in the new
// row of TableCurrent. Every other change, such as a delete, leaves no such row, and is recorded twice:
//
//   - in one of ChangeSlotCount slots, which are in memory and give an upper bound for all time;
//   - in TableRecentChange under the whole hash, for one to two grace periods.
//
// The slot alone clears almost every command. The rows are read only if the slot changed after the
// command's known index, so a long copy does not conflict with the deletes of other keys.
type ChangeHash uint64

// ChangeSlotCount is part of the format.
const ChangeSlotCount = 1 << 18

// HashChange is 64-bit FNV-1a over name, seeded with the bucket ID. It is part of the format.
func HashChange(bucket model.BucketID, name string) ChangeHash {
	const offsetBasis = 14695981039346656037
	return ChangeHash((offsetBasis ^ uint64(bucket)) * fnvPrime).extend(name)
}

const fnvPrime = 1099511628211

// extend returns the hash of the name that continues with suffix.
func (h ChangeHash) extend(suffix string) ChangeHash {
	for i := range len(suffix) {
		h = (h ^ ChangeHash(suffix[i])) * fnvPrime
	}
	return h
}

// GetSlot returns the number of the hash's row in TableChange.
func (h ChangeHash) GetSlot() uint64 { return uint64(h^h>>32) % ChangeSlotCount }
