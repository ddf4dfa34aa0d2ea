package salvage

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
	"photostore/test/knownbug"
)

// addSalvagedCopies adds the records that a salvage of d writes.
func (d *disk) addSalvagedCopies(t *testing.T) {
	keys := map[model.DataKeyID]*model.DataKey{testKey.ID: &testKey}
	pieces, failures := collectPieces(append([]record{}, d.records...), nil, keys, d.points)
	require.Empty(t, failures)
	for index, found := range assembleUploads(pieces, restoredLineage, hasEqualMD5) {
		d.addRecord(10, &seal.Descriptor{
			Transfer: 100 + uint64(index), IsSalvageCopy: true,
			Summary: &model.Object{Attributes: found.buildVersion(1, "photos", "photo").Attributes},
		})
	}
}

// The collection after the first restore has removed the client's upload, but not its re-encryption.
func TestKnownBugSecondRestoreDuplicatesAReencryptedUpload(t *testing.T) {
	var d disk
	originalSeal := d.addRecord(10, &seal.Descriptor{Transfer: 1, Summary: &model.Object{}})
	d.addRecord(10, &seal.Descriptor{
		Transfer: 2, Summary: &model.Object{}, ResealedVersion: 7, ReplacedSalt: originalSeal.Salt[:],
	})
	d.addSalvagedCopies(t)
	d.records = d.records[1:]
	objects, _ := d.assemble(t)
	require.Contains(t, objects, []int{2})
	var violation error
	if len(objects) > 1 {
		violation = errors.New("the re-encryption and the salvaged copy of one upload both return")
	}
	knownbug.ExpectFailure(t, violation)
}
