package salvage

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/seal"
	"photostore/test/knownbug"
)

// Two owners have crashed before the record of the failure, and the third has collected the record and the upload.
func TestKnownBugFailedUploadOnTwoStaleDisksLooksComplete(t *testing.T) {
	placementMap, err := ring.NewMap(16, 3)
	require.NoError(t, err)
	found := newObject(&seal.Descriptor{RecordsFailure: true},
		[]*piece{{records: []record{{Nodes: []model.NodeID{1, 2}}}}})
	var violation error
	if !(&salvager{placementMap: placementMap}).lacksCopies(found) {
		violation = errors.New("an upload with 2 of 3 copies is copied back")
	}
	knownbug.ExpectFailure(t, violation)
}
