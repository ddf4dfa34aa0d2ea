package deletionproof

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/wire"
	"photostore/test/knownbug"
)

// A disk joined the discarded branch of a fork as node 4, and is down. The branches share lineage 1.
func TestKnownBugErasureCheckMissesADiskWhoseIDBothBranchesAssigned(t *testing.T) {
	numbering := wire.NodeNumbering{Lineage: 1, MaxID: 4}
	points := []indexquery.RestorePoint{{Lineage: 1, MaxNodeID: 3}}
	require.Equal(t, 1, countUnknownDisks(buildNumberings(numbering, 1, 2, 3), points))

	points[0].MaxNodeID = 4 // Another disk has joined the kept branch.
	var violation error
	if countUnknownDisks(buildNumberings(numbering, 1, 2, 3, 4), points) == 0 {
		violation = errors.New("node 4 of the kept branch counts as the missing disk of the discarded branch")
	}
	knownbug.ExpectFailure(t, violation)
}
