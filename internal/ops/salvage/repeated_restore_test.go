package salvage

import (
	"fmt"
	"slices"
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

// Each salvage sees only the result of the previous one. The re-encryptions appear after the last.
func TestReencryptionFromAnAbsentDiskMatchesACopyOfItsCollectedUpload(t *testing.T) {
	for name, test := range map[string]struct {
		restoreCount, versionCount int
		failure                    model.Code
		expected                   [][]int
	}{
		"one restore":      {restoreCount: 1, versionCount: 1, expected: [][]int{{1}}},
		"three restores":   {restoreCount: 3, versionCount: 1, expected: [][]int{{3}}},
		"shared blobs":     {restoreCount: 1, versionCount: 2, expected: [][]int{{1}, {3}}},
		"recorded failure": {1, 1, model.CodeOutcomeUnknown, [][]int{{2}, {3}}},
	} {
		var d disk
		originalSeal := d.addRecord(10, &seal.Descriptor{Transfer: 1, Summary: &model.Object{}})
		if test.failure != "" {
			d.addRecord(0, &seal.Descriptor{Transfer: 1, Failure: test.failure})
		}
		for start := range test.restoreCount {
			searched := disk{records: slices.Clone(d.records[start:])}
			searched.addSalvagedCopies(t)
			copied := searched.records[len(searched.records)-1]
			copied.Ref.CRC = uint32(len(d.records))
			d.records = append(d.records, copied)
		}
		lastCopyIndex := len(d.records) - 1
		for index := range test.versionCount {
			d.addRecord(10, &seal.Descriptor{
				Transfer: 2 + uint64(index), Summary: &model.Object{},
				ResealedVersion: 7 + model.VersionID(index), ReplacedSalt: originalSeal.Salt[:],
			})
		}
		d.records = d.records[lastCopyIndex:]
		objects, _ := d.assemble(t)
		require.Equal(t, test.expected, objects, name)
	}
}

// The first salvage has seen only the re-encryptions. A version that shared the blobs still returns.
func TestUploadFromAnAbsentDiskMatchesACopyOfItsCollectedReencryption(t *testing.T) {
	for versionCount, expected := range map[int][][]int{1: {{1}}, 2: {{2}, {3}}} {
		var absent, searched disk
		originalSeal := absent.addRecord(10, &seal.Descriptor{Transfer: 1, Summary: &model.Object{}})
		for index := range versionCount {
			searched.addRecord(10, &seal.Descriptor{
				Transfer: 2 + uint64(index), Summary: &model.Object{},
				ResealedVersion: 7 + model.VersionID(index), ReplacedSalt: originalSeal.Salt[:],
			})
		}
		searched.addSalvagedCopies(t)
		objects, _ := (&disk{records: append(absent.records, searched.records[versionCount:]...)}).assemble(t)
		require.Equal(t, expected, objects)
	}
}

// Versions that shared the blobs of the copy return once each.
func TestReencryptionOfACollectedCopyMatchesItsUpload(t *testing.T) {
	for versionCount, expected := range map[model.VersionID][][]int{1: {{0}}, 2: {{0}, {3}}} {
		var d disk
		d.addRecord(10, &seal.Descriptor{Transfer: 1, Summary: &model.Object{}})
		copySeal := d.addRecord(10, &seal.Descriptor{Transfer: 2})
		for index := range versionCount {
			d.addRecord(10, &seal.Descriptor{
				Transfer: 3 + uint64(index), Summary: &model.Object{},
				ResealedVersion: 7 + index, ReplacedSalt: copySeal.Salt[:], ReplacedSalvageID: "0000000000000001",
			})
		}
		d.records = slices.Delete(d.records, 1, 2)
		objects, _ := d.assemble(t)
		require.Equal(t, expected, objects)
	}
}

// A backup with the salvaged copy was restored twice. Each copy back gave it another version ID, under which it was
// re-encrypted. The two versions never existed in one index.
func TestThirdRestoreReturnsAReencryptedUploadOnce(t *testing.T) {
	var d disk
	d.addRecord(10, &seal.Descriptor{Transfer: 1, Lineage: 1, Summary: &model.Object{}})
	copySeal := seal.GenerateCipher(&testKey, 10).GetSeal()
	addReencryption := func(lineage model.Lineage, version model.VersionID) (uploadCount int) {
		d.addRecord(10, &seal.Descriptor{
			Transfer: uint64(lineage), Lineage: lineage, Summary: &model.Object{},
			ResealedVersion: version, ReplacedSalt: copySeal.Salt[:], ReplacedSalvageID: "0000000000000001",
		})
		objects, _ := d.assemble(t)
		return len(objects)
	}
	require.Equal(t, 1, addReencryption(2, 200))
	var violation error
	if uploadCount := addReencryption(3, 300); uploadCount != 1 {
		violation = fmt.Errorf("salvage finds %d uploads for one PUT", uploadCount)
	}
	require.NoError(t, violation)
}
