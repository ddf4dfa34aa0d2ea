package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/seal"
	"photostore/internal/cluster/wire"
)

func TestUploadThatTheKeptBranchMayHaveDeletedIsSuperseded(t *testing.T) {
	point := indexquery.RestorePoint{Floor: 10, Generation: 18, Time: backupTime}
	for name, test := range map[string]struct {
		generation                  model.Generation
		writtenAt                   int64
		copyCount, replacedCount    int
		isFinished, expectedVerdict bool
	}{
		"late disk": {
			generation: 12, writtenAt: backupTime - 1, copyCount: 1, isFinished: true, expectedVerdict: true,
		},
		"late disk with a newer upload": {generation: 12, writtenAt: backupTime + 1, copyCount: 1, isFinished: true},
		"partly collected": {
			generation: 9, writtenAt: backupTime + 1, copyCount: 2, expectedVerdict: true,
		},
		"on all disks":               {generation: 9, writtenAt: backupTime + 1, copyCount: 3},
		"missing on a replaced disk": {generation: 9, writtenAt: backupTime + 1, copyCount: 2, replacedCount: 1},
	} {
		placementMap, err := ring.NewMap(16, 3)
		require.NoError(t, err)
		s := &salvager{
			placementMap: placementMap, history: &indexquery.RestoreHistory{Points: []indexquery.RestorePoint{point}},
			isFinished: test.isFinished, replacedDiskCount: test.replacedCount,
		}
		stored := record{
			StoredRecord: wire.StoredRecord{Ref: model.BlobRef{ID: model.FirstBlobID(test.generation)}},
			Nodes:        make([]model.NodeID, test.copyCount),
		}
		found := newObject(&seal.Descriptor{WrittenAt: 1000 * test.writtenAt}, []*piece{{records: []record{stored}}})
		verdict, err := s.mayUndoChange(t.Context(), found, "photos", "photo")
		require.NoError(t, err)
		require.Equal(t, test.expectedVerdict, verdict, name)
	}
}

func TestUploadLacksCopiesUnlessUnsearchedDisksCanHoldThem(t *testing.T) {
	placementMap, err := ring.NewMap(16, 3)
	require.NoError(t, err)
	for _, test := range []struct {
		copyCount, unsearchedCount int
		isDropped, expected        bool
	}{
		{copyCount: 3},
		{copyCount: 2},
		{copyCount: 1, expected: true},
		{copyCount: 1, unsearchedCount: 1, expected: true},
		{copyCount: 1, unsearchedCount: 2},
		{copyCount: 1, isDropped: true},
	} {
		s := &salvager{placementMap: placementMap, unsearchedCount: test.unsearchedCount}
		stored := record{Nodes: make([]model.NodeID, test.copyCount), isDropped: test.isDropped}
		found := newObject(&seal.Descriptor{}, []*piece{{records: []record{stored}}})
		require.Equal(t, test.expected, s.lacksCopies(found), "%+v", test)
	}
}

func TestUnknownDisksAreThoseThatJoinedAfterTheBackupAndAreMissing(t *testing.T) {
	// The backup has the nodes 1 to 3, of which 3 is down or forgotten. The nodes 4 to 6 joined later.
	numberings := map[model.NodeID]wire.NodeNumbering{1: {OwnID: 1, MaxID: 6}, 2: {OwnID: 2, MaxID: 3}}
	require.Equal(t, 3, countUnknownDisks(numberings, 3))
	numberings[4] = wire.NodeNumbering{}
	require.Equal(t, 3, countUnknownDisks(numberings, 4), "an empty disk has registered")
	numberings[5] = wire.NodeNumbering{OwnID: 6, MaxID: 6}
	require.Equal(t, 2, countUnknownDisks(numberings, 5), "the former node 6 has registered")
}
