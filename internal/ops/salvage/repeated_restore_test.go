package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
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
// Versions that shared the blobs of the upload return once each.
func TestSecondRestoreReturnsAReencryptedUploadOnce(t *testing.T) {
	for versionCount, expected := range map[model.VersionID][][]int{1: {{2}}, 2: {{3}, {4}}} {
		var d disk
		originalSeal := d.addRecord(10, &seal.Descriptor{Transfer: 1, Summary: &model.Object{}})
		for index := range versionCount {
			d.addRecord(10, &seal.Descriptor{
				Transfer: 2 + uint64(index), Summary: &model.Object{},
				ResealedVersion: 7 + index, ReplacedSalt: originalSeal.Salt[:],
			})
		}
		d.addSalvagedCopies(t)
		d.records = d.records[1:]
		objects, _ := d.assemble(t)
		require.Equal(t, expected, objects)
	}
}
