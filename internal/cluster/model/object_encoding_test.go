package model

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

func listSampleObjects() []Object {
	blob := BlobRef{ID: BlobID{1, 2, 3}, Size: 2_000_000, CRC: 0xdeadbeef}
	return []Object{
		{},
		{Key: "sealed", Size: int64(ComputeContentSize(2_000_000)), Blobs: []BlobRef{blob}, Seals: Seals{
			{Key: 7, Salt: [16]byte{8}},
		}},
		{Key: "partly sealed", Size: 1, Blobs: []BlobRef{blob, blob}, Seals: Seals{{}, {Key: 7, Salt: [16]byte{8}}}},
		{Key: "overwritten", SharesDate: true},
		{Key: "held", Lock: ObjectLock{LegalHold: LegalHoldOn}},
		{Key: "retained", Lock: ObjectLock{
			Retention: Retention{Mode: RetentionCompliance, RetainUntil: 1_900_000_000_000, EndUptime: 86_400_000},
		}},
		{Key: "linked", FirstVersion: 7},
		{Key: "after a fast clock", HiddenDate: 1_760_000_000, Origin: VersionOrigin{TimeOffset: 3000}},
		{Key: "promoted", ModifiedAt: 1_750_000_000_000, PromotedAt: 1_760_000_000_000},
		{Key: "marker", Version: 7, IsDeleteMarker: true, ModifiedAt: -1},
		{
			Key: "photo.jpg", Version: 1 << 33, IsNullVersion: true,
			ModifiedAt: 1_750_000_000_000, Size: 2_000_000, MD5: [16]byte{9},
			Checksum: Checksum{Algorithm: ChecksumCRC32, Value: []byte{1, 2, 3, 4}},
			Attributes: Attributes{
				Headers: []Pair{{Name: "content-type", Value: "image/jpeg"}},
			}, Blobs: []BlobRef{blob},
		},
		{
			Key: "\x00\xff", StorageClass: ClassGlacierIR, Size: 4_000_000, PartCount: 2, Checksum: Checksum{
				Algorithm: ChecksumSHA1, IsComposite: true,
			},
			Attributes: Attributes{
				Headers: []Pair{{Name: "x-amz-meta-a"}}, Tags: []Pair{{Name: "a", Value: "b"}}, IsPublic: true,
			},
			Blobs: []BlobRef{blob, blob}, Parts: []PartSummary{
				{Number: 1, Size: 2_000_000}, {Number: 9, Checksum: []byte{1}},
			},
		},
	}
}

func requireRoundTrip(t *testing.T, object Object) []byte {
	encoded, err := object.MarshalBinary()
	require.NoError(t, err)
	var decoded Object
	require.NoError(t, decoded.UnmarshalBinary(encoded))
	require.Equal(t, object, decoded)
	require.NoError(t, decoded.DecodeWithoutHeaders(object.Key, object.AppendManifest(nil)))
	object.Attributes.Headers = nil
	require.Equal(t, object, decoded)
	return encoded
}

func TestObjectEncodingRoundTripsAndDetectsTruncation(t *testing.T) {
	for _, object := range listSampleObjects() {
		encoded := requireRoundTrip(t, object)
		for size := range encoded {
			require.Error(t, new(Object).UnmarshalBinary(encoded[:size]))
		}
		require.Error(t, new(Object).UnmarshalBinary(append(encoded, 0)))
	}
}

// The archives in test/formats have no list of sealed blobs, whose first blob would be at least 5 MiB.
func TestStoredManifestWithSealedBlobListIsDecoded(t *testing.T) {
	const storedHex = "0280030580b883a1f7328a80c00209000000000000000000000000000000020201000000000000000000000000" +
		"0000000200000000000000000000000000000000000000000000008080c0020300000000000000000000000000" +
		"00000400000007000000080000000000000000000000000000001a02018080c00200020a00"
	expected := Object{
		Key: "video", Version: 5, ModifiedAt: 1_750_000_000_000, Size: 5<<20 + 10, MD5: [16]byte{9}, PartCount: 2,
		Blobs: []BlobRef{{ID: BlobID{1}, Size: 5 << 20, CRC: 2}, {ID: BlobID{3}, Size: 10 + SealTagSize, CRC: 4}},
		Seals: Seals{{}, {Key: 7, Salt: [16]byte{8}}},
		Parts: []PartSummary{{Number: 1, Size: 5 << 20}, {Number: 2, Size: 10}},
	}
	stored, err := hex.DecodeString(storedHex)
	require.NoError(t, err)
	var actual Object
	require.NoError(t, actual.DecodeManifest(expected.Key, stored))
	require.Equal(t, expected, actual)
}

func FuzzObjectEncoding(f *testing.F) {
	for _, object := range listSampleObjects() {
		encoded, err := object.MarshalBinary()
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var object Object
		if object.UnmarshalBinary(data) == nil {
			requireRoundTrip(t, object)
		}
	})
}
