package salvage

import (
	"crypto/md5"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
	"photostore/internal/cluster/wire"
)

const restoredLineage = 5

var testKey = model.GenerateDataKey()

// disk holds the records of one key. A record's CRC is its index, by which tests name it.
type disk struct {
	records []record
	points  []indexquery.RestorePoint
}

func (d *disk) addRecord(size int, descriptor *seal.Descriptor) model.Seal {
	stored := wire.StoredRecord{Bucket: "photos", Key: "key", Ref: model.BlobRef{
		ID: model.FirstBlobID(model.Generation(len(d.records))), Size: uint32(size), CRC: uint32(len(d.records)),
	}}
	cipher := seal.GenerateCipher(&testKey, size)
	if descriptor != nil {
		descriptor.WrittenAt = int64(1 + len(d.records))
		stored.Ref.Size, stored.Descriptor = uint32(model.ComputeSealedSize(size)),
			cipher.SealDescriptor(descriptor, "photos", "key")
	}
	d.records = append(d.records, record{StoredRecord: stored})
	return cipher.GetSeal()
}

func (d *disk) addPart(number int, content string) {
	summary := &model.Object{MD5: md5.Sum([]byte(content))}
	d.addRecord(len(content), &seal.Descriptor{
		Transfer: rand.Uint64(), Upload: 9, PartNumber: number, Summary: summary,
	})
}

func (d *disk) addCompletion(partBits byte, contents ...string) {
	var digests []byte
	for _, content := range contents {
		digest := md5.Sum([]byte(content))
		digests = append(digests, digest[:]...)
	}
	d.addRecord(0, &seal.Descriptor{
		Transfer: rand.Uint64(), Upload: 9, CompletedParts: []byte{partBits},
		Summary: &model.Object{MD5: md5.Sum(digests)},
	})
}

// hasEqualMD5 replaces salvager.hasEqualContent for records without content.
func hasEqualMD5(first, second *upload) bool {
	return first.last.Summary.MD5 == second.last.Summary.MD5
}

// assemble returns the records of each object and of the fragments, whatever the order of the input.
func (d *disk) assemble(t *testing.T, indexed ...*model.Object) (objects [][]int, fragments []int) {
	records := slices.Clone(d.records)
	slices.Reverse(records)
	keys := map[model.DataKeyID]*model.DataKey{testKey.ID: &testKey}
	pieces, failures := collectPieces(records, indexed, keys, d.points)
	require.Empty(t, failures)
	for _, found := range assembleUploads(pieces, restoredLineage, hasEqualMD5) {
		var indexes []int
		for _, part := range found.pieces {
			indexes = append(indexes, int(part.records[0].Ref.CRC))
		}
		if found.position == "" {
			objects = append(objects, indexes)
		} else {
			fragments = append(fragments, indexes...)
		}
	}
	return objects, fragments
}

func TestOnlyWholeRequestsBecomeObjects(t *testing.T) {
	var d disk
	d.addRecord(10, &seal.Descriptor{Transfer: 1})
	d.addRecord(10, &seal.Descriptor{Transfer: 1, Index: 1, Summary: &model.Object{}})
	d.addRecord(10, &seal.Descriptor{Transfer: 2})
	d.addRecord(10, &seal.Descriptor{Transfer: 3})
	d.addRecord(10, &seal.Descriptor{Transfer: 3, Index: 2, Summary: &model.Object{}})
	d.addRecord(10, &seal.Descriptor{Transfer: 4, Lineage: restoredLineage, Summary: &model.Object{}})
	linkedSeal := d.addRecord(10, &seal.Descriptor{Transfer: 5, Summary: &model.Object{}})
	linked := &model.Object{Blobs: []model.BlobRef{d.records[6].Ref}, Seals: model.Seals{linkedSeal}}
	linked.Blobs[0].ID[15]++
	hedged := d.records[0]
	hedged.Ref.ID[15]++
	d.records = append(d.records, hedged)

	objects, fragments := d.assemble(t, linked)
	require.Equal(t, [][]int{{0, 1}}, objects)
	require.Equal(t, []int{2, 3, 4}, fragments)
}

func TestCompletionSelectsThePartsThatHaveItsEntityTag(t *testing.T) {
	var d disk
	d.addPart(1, "first")
	d.addPart(1, "written later, and never committed")
	d.addPart(2, "replaced")
	d.addPart(2, "second")
	d.addPart(3, "left out")
	_, fragments := d.assemble(t)
	require.Len(t, fragments, 5, "an upload that was not completed")

	d.addCompletion(0b110, "first", "second")
	d.addCompletion(0b110, "first", "second")
	objects, fragments := d.assemble(t)
	require.Equal(t, [][]int{{0, 3, 6}}, objects, "the first completion was not committed when the second began")
	require.Empty(t, fragments)

	d.records = slices.Delete(d.records, 2, 4)
	objects, fragments = d.assemble(t)
	require.Empty(t, objects, "the last part is lost")
	require.Equal(t, []int{0, 1, 4, 5, 6}, fragments)
}

func TestFailedCompletionDoesNotBringBackADeletedObject(t *testing.T) {
	var d disk
	d.addPart(1, "first")
	d.addCompletion(0b10, "first")
	d.addCompletion(0b10, "first")
	d.records[0].IsIndexed, d.records[2].IsIndexed = true, true
	objects, fragments := d.assemble(t)
	require.Empty(t, objects)
	require.Empty(t, fragments)
}

func TestIndexedPartBecomesAFragmentBesideALostOne(t *testing.T) {
	var d disk
	d.addPart(1, "before the backup")
	d.records[0].IsIndexed = true
	_, fragments := d.assemble(t)
	require.Empty(t, fragments)
	d.addCompletion(0b110, "before the backup", "on a late disk")
	_, fragments = d.assemble(t)
	require.Equal(t, []int{0, 1}, fragments)
}

func TestFragmentKeepsItsDescriptor(t *testing.T) {
	descriptor := &seal.Descriptor{Transfer: 7, Index: 2, IfAbsent: true, Summary: &model.Object{
		Size: 5, Attributes: model.Attributes{
			Headers:  []model.Pair{{Name: "content-type", Value: "video/mp4"}, {Name: idHeader, Value: "earlier"}},
			Tags:     []model.Pair{{Name: "album", Value: "summer"}},
			IsPublic: true,
		},
	}}
	version := newFragment(&piece{records: make([]record, 1), descriptor: descriptor}).buildVersion(1, "b", "key")
	require.False(t, version.Attributes.IsPublic)
	require.Equal(t, descriptor, decodeFragmentDescriptor(version.Attributes))
}

func TestFormat1RecordsAreObjectsUnlessTheyCanBeParts(t *testing.T) {
	for _, testCase := range []struct {
		sizes       []int
		objectCount int
	}{
		{[]int{100, 2 << 20}, 2}, {[]int{6 << 20}, 1}, {[]int{model.MaxContentSize}, 0}, {[]int{minPartSize, 100}, 0},
	} {
		var d disk
		for _, size := range testCase.sizes {
			d.addRecord(size, nil)
		}
		objects, fragments := d.assemble(t)
		require.Len(t, objects, testCase.objectCount, testCase.sizes)
		require.Len(t, fragments, len(testCase.sizes)-testCase.objectCount, testCase.sizes)
	}
}

func TestDestinationsOfLongNamesAreValidAndDistinct(t *testing.T) {
	fragment, prefix := &upload{position: "request-1"}, strings.Repeat("a", 62)
	bucket, key := fragment.formatDestination(prefix+"1", strings.Repeat("写", model.MaxKeySize/3))
	otherBucket, _ := fragment.formatDestination(prefix+"2", "key")
	require.NotEqual(t, bucket, otherBucket)
	require.Len(t, bucket, maxBucketNameSize)
	require.True(t, utf8.ValidString(key) && len(key) <= model.MaxKeySize)
}

func TestUnsealedUploadIsNotMergedWithADeletedVersionOfEqualContent(t *testing.T) {
	var d disk
	d.addRecord(1000, nil)
	d.addRecord(1000, nil)
	deleted, lost := &d.records[0], &d.records[1]
	deleted.IsIndexed, lost.Ref.CRC = true, deleted.Ref.CRC
	objects, _ := d.assemble(t)
	require.Len(t, objects, 1, "beside a pending deletion")
	objects, _ = d.assemble(t, &model.Object{IsDeleteMarker: true}, &model.Object{Blobs: []model.BlobRef{deleted.Ref}})
	require.Len(t, objects, 1, "beside a version behind a delete marker")
}

func TestUploadThatWasDeletedBeforeTheBackupIsNotSalvaged(t *testing.T) {
	d := disk{points: []indexquery.RestorePoint{{Lineage: 3, Floor: 2}}}
	for index, lineage := range []model.Lineage{3, 4, 3} {
		d.addRecord(10, &seal.Descriptor{Lineage: lineage, Transfer: uint64(index), Summary: &model.Object{}})
	}
	objects, _ := d.assemble(t)
	require.Equal(t, [][]int{{1}, {2}}, objects)
	d.records[0].isDropped = true
	objects, _ = d.assemble(t)
	require.Equal(t, [][]int{{0}, {1}, {2}}, objects, "a dropped blob was never deleted by a client")
}

func TestReencryptedVersionsOfOneTimeKeepTheirOrder(t *testing.T) {
	var d disk
	for version := range model.VersionID(2) {
		d.addRecord(10, &seal.Descriptor{
			Transfer: 9 - uint64(version), Summary: &model.Object{}, ResealedVersion: 1 + version, FirstWrittenAt: 1,
		})
	}
	objects, _ := d.assemble(t)
	require.Equal(t, [][]int{{0}, {1}}, objects)
}

func TestSalvagedCopyStandsForAnUploadThatIsPartlyCollected(t *testing.T) {
	for copyCount, expected := range map[int]int{1: 1, 3: 0} {
		var d disk
		d.addRecord(10, &seal.Descriptor{Transfer: 1, Summary: &model.Object{}})
		d.addRecord(10, &seal.Descriptor{Transfer: 2, IsSalvageCopy: true, Summary: &model.Object{
			Attributes: model.Attributes{Headers: []model.Pair{{Name: idHeader, Value: "0000000000000001"}}},
		}})
		d.records[0].Nodes, d.records[1].Nodes = make([]model.NodeID, copyCount), make([]model.NodeID, 2)
		objects, _ := d.assemble(t)
		require.Equal(t, [][]int{{expected}}, objects)
	}
}

func TestReencryptionOfASalvagedCopyIsADuplicateOfTheUpload(t *testing.T) {
	var d disk
	d.addRecord(10, &seal.Descriptor{Transfer: 1, Summary: &model.Object{}})
	copySeal := d.addRecord(10, &seal.Descriptor{Transfer: 2, IsSalvageCopy: true, Summary: &model.Object{
		Attributes: model.Attributes{Headers: []model.Pair{{Name: idHeader, Value: "0000000000000001"}}},
	}})
	d.addRecord(10, &seal.Descriptor{
		Transfer: 3, Summary: &model.Object{}, ResealedVersion: 7, ReplacedSalt: copySeal.Salt[:],
	})
	d.records[0].Nodes, d.records[1].Nodes = make([]model.NodeID, 3), make([]model.NodeID, 2)
	objects, _ := d.assemble(t)
	require.Equal(t, [][]int{{0}}, objects)
}

func TestReencryptionsOfAnUploadAndOfItsSalvagedCopyAreBothDuplicates(t *testing.T) {
	var d disk
	originalSeal := d.addRecord(10, &seal.Descriptor{Transfer: 1, Summary: &model.Object{}})
	copySeal := d.addRecord(10, &seal.Descriptor{Transfer: 2, IsSalvageCopy: true, Summary: &model.Object{
		Attributes: model.Attributes{Headers: []model.Pair{{Name: idHeader, Value: "0000000000000001"}}},
	}})
	d.addRecord(10, &seal.Descriptor{
		Transfer: 3, Summary: &model.Object{}, ResealedVersion: 7, ReplacedSalt: originalSeal.Salt[:],
	})
	d.addRecord(10, &seal.Descriptor{
		Transfer: 4, Summary: &model.Object{}, ResealedVersion: 8, ReplacedSalt: copySeal.Salt[:],
	})
	d.records[0].Nodes, d.records[1].Nodes = make([]model.NodeID, 3), make([]model.NodeID, 2)
	objects, _ := d.assemble(t)
	require.Equal(t, [][]int{{0}}, objects)
}
