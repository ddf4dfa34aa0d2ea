package salvage

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
	"photostore/test/knownbug"
)

// Release 0.3.0 records neither Multipart nor Parts when it stores an object of two parts again.
func TestKnownBugMultipartObjectThatFormat3RewroteReturnsAsOnePart(t *testing.T) {
	checkParts := func(descriptor seal.Descriptor) error {
		var d disk
		descriptor.Transfer, descriptor.Summary = 1, &model.Object{Size: 10}
		d.addRecord(10, &descriptor)
		pieces, failures := collectPieces(d.records, nil, map[model.DataKeyID]*model.DataKey{testKey.ID: &testKey}, nil)
		require.Empty(t, failures)
		if newObject(&descriptor, pieces).buildMultipartManifest() == nil {
			return errors.New("the object returns as one part, with another ETag")
		}
		return nil
	}
	var violations []error
	for _, descriptor := range []seal.Descriptor{{IsSalvageCopy: true}, {ResealedVersion: 1}} {
		violations = append(violations, checkParts(descriptor))
		descriptor.Multipart = &model.Object{PartCount: 2}
		descriptor.Parts = []model.PartSummary{{Number: 1, Size: 7}, {Number: 2, Size: 3}}
		require.NoError(t, checkParts(descriptor))
	}
	knownbug.ExpectFailure(t, errors.Join(violations...))
}
