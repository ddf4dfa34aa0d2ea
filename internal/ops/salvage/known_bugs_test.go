package salvage

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/seal"
	"photostore/test/knownbug"
)

// Release 0.3.0 recorded no ReplacedSalt.
func TestKnownBugReencryptionWithoutASaltReturnsTwice(t *testing.T) {
	var d disk
	summary := &model.Object{Size: 10}
	d.addRecord(10, &seal.Descriptor{Transfer: 1, Summary: summary})
	d.addRecord(10, &seal.Descriptor{Transfer: 2, Summary: summary, ResealedVersion: 7, FirstWrittenAt: 1})
	var violation error
	if objects, _ := d.assemble(t); len(objects) != 1 {
		violation = fmt.Errorf("one upload has become %d objects", len(objects))
	}
	knownbug.ExpectFailure(t, violation)
}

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
