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

// checkFirstUploadIsCurrent salvages and copies back one upload for each of two descriptors, in that order.
func checkFirstUploadIsCurrent(descriptors [2]seal.Descriptor) error {
	var uploads []*model.Object
	for index, descriptor := range descriptors {
		descriptor.Transfer, descriptor.WrittenAt, descriptor.Summary = uint64(index), int64(1+index), &model.Object{}
		version := newObject(&descriptor, []*piece{{records: []record{{}}}}).buildVersion(1, "photos", "photo")
		uploads = append(uploads, &model.Object{Version: lastRestoredID + 1, Attributes: version.Attributes})
	}
	if steps := planCopies(uploads, targetKey{lastRestoredID: lastRestoredID}); steps[1].needsLink {
		return errors.New("the second upload becomes current")
	}
	return nil
}

// Both PUTs had If-None-Match, and the second got 412. Release 0.2.0 records neither fact.
func TestKnownBugRefusedUploadOfAnOldReleaseBecomesCurrent(t *testing.T) {
	knownbug.ExpectFailure(t, checkFirstUploadIsCurrent([2]seal.Descriptor{}))
}

// The upload whose blob was written first was committed last.
func TestKnownBugRestoreSwapsConcurrentUploads(t *testing.T) {
	knownbug.ExpectFailure(t,
		checkFirstUploadIsCurrent([2]seal.Descriptor{{RecordsFailure: true}, {RecordsFailure: true}}))
}
