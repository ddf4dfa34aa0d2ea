package index

import (
	"cmp"
	"encoding/binary"
	"time"

	"photostore/internal/codec"
	"photostore/internal/model"
	"photostore/internal/wire"
)

const (
	maxPurgeCount = 4096
	// deletionLogGenerations is how long the list of purged blobs is kept.
	deletionLogGenerations = 64
)

// Housekeeper plans the leader's periodic commands.
type Housekeeper struct {
	index       *Index
	lastAdvance time.Duration
}

// NewHousekeeper returns the housekeeper for one term of leadership.
func NewHousekeeper(index *Index) *Housekeeper { return &Housekeeper{index: index} }

// Plan returns the commands that are due.
func (h *Housekeeper) Plan(elapsed time.Duration, _ time.Time) (commands []wire.Command) {
	_ = h.index.withView(func(v *view) { // A storage error stops the node at its next Apply.
		if elapsed-h.lastAdvance >= v.Settings.GCGrace/model.GenerationsPerGrace {
			h.lastAdvance = elapsed
			commands = append(commands, wire.Command{Housekeep: &wire.Housekeep{NextGeneration: v.Generation + 1}})
		}
		v.scanRows(newKey(tableDoomed), nil, func(key, _ []byte) bool {
			if v.isPurgeable(key) {
				commands = append(commands, wire.Command{Housekeep: &wire.Housekeep{}})
			}
			return false
		})
	})
	return commands
}

func (v *view) isPurgeable(doomedKey []byte) bool {
	return binary.BigEndian.Uint64(doomedKey[1:]) < uint64(v.getFloor())
}

func (t *transaction) housekeep(command *wire.Housekeep) {
	if command.NextGeneration == t.Generation+1 {
		t.Generation++
		t.expireRows()
		return
	}
	purgedCount := 0
	t.scanRows(newKey(tableDoomed), nil, func(key, value []byte) bool {
		if !t.isPurgeable(key) {
			return false
		}
		blob := decodeRow[model.BlobRef](value)
		partition := blob.ID.Partition(t.Map.PartitionCount)
		digest := t.getDigest(partition)
		digest.Remove(blob.ID, blob.Size)
		t.setRow(newKey(tableDigest, uint64(partition)), codec.Marshal(&digest))
		t.setRow(append(newKey(tableDeletion, uint64(t.Generation), uint64(partition)), blob.ID[:]...), nil)
		t.deleteRow(newBlobKey(partition, blob.ID))
		t.deleteRow(key)
		purgedCount++
		return purgedCount < maxPurgeCount
	})
}

func (t *transaction) expireRows() {
	deleteRow := func(key, _ []byte) bool { t.deleteRow(key); return true }
	if t.Generation > deletionLogGenerations {
		t.scanRows(newKey(tableDeletion, uint64(t.Generation-deletionLogGenerations-1)), nil, deleteRow)
	}
	t.scanRows(newKey(tableSession), nil, func(key, value []byte) bool {
		if id := getLastNumber(key); id != t.batch.Session && decodeRow[session](value).Generation < t.getFloor() {
			t.scanRows(newKey(tableResult, id), nil, deleteRow)
			t.deleteRow(key)
		}
		return true
	})
	t.scanRows(newKey(tableUpload), nil, func(key, value []byte) bool {
		row, expiry := decodeRow[uploadRow](value), cmp.Or(t.Settings.UploadExpiry, model.DefaultUploadExpiry)
		if row.Upload.IsInternal {
			expiry = t.Settings.GCGrace
		}
		if time.Duration(t.Generation-row.Generation)*(t.Settings.GCGrace/model.GenerationsPerGrace) > expiry {
			t.removeUpload(parseUploadKey(key))
		}
		return true
	})
}
