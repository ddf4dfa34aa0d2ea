package salvage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

func TestUnsealedUploadThatMayPrecedeADeleteIsSuperseded(t *testing.T) {
	placementMap, err := ring.NewMap(16, 3)
	require.NoError(t, err)
	s := &salvager{placementMap: placementMap, history: &indexquery.RestoreHistory{
		Points: []indexquery.RestorePoint{
			{Floor: 10, Generation: 18, LastID: lastRestoredID, Kind: model.RestoreBackup},
		},
	}}
	s.buckets = &bucketCache{buckets: map[string]*model.Bucket{"photos": nil}}
	buildRecord := func(generation model.Generation, copyCount int, isDeleted bool) record {
		return record{
			StoredRecord: wire.StoredRecord{Ref: model.BlobRef{ID: model.FirstBlobID(generation)}},
			Nodes:        make([]model.NodeID, copyCount), IsIndexed: isDeleted,
		}
	}
	for name, test := range map[string]struct {
		records                   []record
		isSuperseded, lacksCopies bool
	}{
		"below the floor":             {[]record{buildRecord(9, 3, false)}, true, false},
		"duplicate of a deleted blob": {[]record{buildRecord(12, 3, false), buildRecord(12, 3, true)}, true, false},
		"repeated after the backup":   {[]record{buildRecord(12, 3, true), buildRecord(19, 3, false)}, false, false},
		"collected after the backup":  {[]record{buildRecord(19, 1, false)}, false, true},
	} {
		found := listLostUploads([]*piece{{records: test.records}}, restoredLineage)[0]
		isSuperseded, err := s.mayUndoChange(t.Context(), found, "photos", "photo")
		require.NoError(t, err)
		require.Equal(t, test.isSuperseded, isSuperseded, name)
		require.Equal(t, test.lacksCopies, s.lacksCopies(found), name)
	}
}

// An unsearched disk may hold an upload between the indexed version and its repetition.
func TestRepeatedUnsealedUploadReturnsWhileADiskIsUnsearched(t *testing.T) {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	s := &salvager{records: &recordTable{database: database}, history: &indexquery.RestoreHistory{
		Points: []indexquery.RestorePoint{{Generation: 18, Kind: model.RestoreBackup}},
	}}
	records := []record{{StoredRecord: wire.StoredRecord{
		Bucket: "photos", Ref: model.BlobRef{ID: model.FirstBlobID(19)},
	}}}
	for s.unsearchedCount = range 2 {
		repeated, err := s.listRepeatedPieces(records, nil, []*model.Object{{}})
		require.NoError(t, err)
		require.Len(t, repeated, s.unsearchedCount)
	}
}
