package deletionproof

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// buildNumberings returns one copy of shared for each of ownIDs.
func buildNumberings(shared wire.NodeNumbering, ownIDs ...model.NodeID) (numberings []wire.NodeNumbering) {
	for _, shared.OwnID = range ownIDs {
		numberings = append(numberings, shared)
	}
	return numberings
}

func TestNodeIDStandsOnlyForTheDiskOfItsLineage(t *testing.T) {
	first := wire.NodeNumbering{Lineage: 1, MaxID: 3}
	numberings := slices.Concat(buildNumberings(first, 1, 2),
		buildNumberings(wire.NodeNumbering{Lineage: 2, MaxID: 3, MaxRestoredID: 2}, 1, 2, 3))
	points := []indexquery.RestorePoint{{Lineage: 1, MaxNodeID: 2}, {Lineage: 2, MaxNodeID: 3}}
	require.Equal(t, 1, countUnknownDisks(numberings, points))
	require.Zero(t, countUnknownDisks(slices.Concat(numberings, buildNumberings(first, 3)), points), "it has returned")
}

func TestNodeThatWasForgottenBeforeABackupIsKnownAfterTwoRestoresOfIt(t *testing.T) {
	first := buildNumberings(wire.NodeNumbering{Lineage: 1, MaxID: 3}, 1, 3)
	second := buildNumberings(wire.NodeNumbering{Lineage: 2, MaxID: 3, MaxRestoredID: 3}, 1, 3)
	points := []indexquery.RestorePoint{{Lineage: 1, MaxNodeID: 3}}
	require.Zero(t, countUnknownDisks(slices.Concat(first, second), points))
	require.Equal(t, 1, countUnknownDisks(slices.Concat(first, second), nil), "an adoption inherits no ID")
	require.Equal(t, 1, countUnknownDisks(second, nil), "no disk remembers the first lineage")
}

func TestNumberingHistoryReportsItsTruncation(t *testing.T) {
	var history wire.NumberingHistory
	for index := range len(history.Numberings) + 2 {
		history.AddNumbering(wire.NodeNumbering{Lineage: model.Lineage(index), MaxID: 1})
		require.Equal(t, index >= len(history.Numberings), history.IsTruncated, "index=%d", index)
	}
}
