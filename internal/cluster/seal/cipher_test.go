package seal

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"photostore/internal/cluster/model"
)

var testKey = &model.DataKey{ID: 9, Secret: [32]byte(bytes.Repeat([]byte{1}, 32))}

// generateContent returns size bytes, with room for their tags.
func generateContent(size int) []byte {
	content := make([]byte, size, model.ComputeSealedSize(size))
	for index := range content {
		content[index] = byte(index % 251)
	}
	return content
}

// The digests were computed from the package comment with OpenSSL, through Python's cryptography package.
func TestSealedBytesMatchAnIndependentImplementation(t *testing.T) {
	seal := model.Seal{Key: testKey.ID, Salt: [16]byte(bytes.Repeat([]byte{2}, 16))}
	for size, expected := range map[int]string{
		0:      "e1b333ec9b672d42974db0ccac79cd8a7fdaff289e5ef8119235c17dbb95a129",
		5:      "f1cdcc0a107558910dd87dba351840dd653f66bb1c9609c8a13f36321d2ba98f",
		65520:  "c213938550b036ee99fe160a5ad602813fae4cc6bac060d8cdbf6cddbf10bf2b",
		65521:  "815b3dc4d65e9d34fa17f4299f5dece82e8ae571d6b4553ddaeb9b0b125d7bdd",
		200000: "8fef63c990a0ee93df2e1f0aa6cec5fc31f1cc82e65d8b11b670816d7f3b1fbc",
	} {
		sealed := NewCipher(testKey, seal, size).Seal(generateContent(size))
		require.Equal(t, expected, fmt.Sprintf("%x", sha256.Sum256(sealed)), "size %d", size)
	}
	require.Equal(t, model.MaxBlobSize, model.ComputeSealedSize(model.MaxContentSize))
}

func TestEveryRangeOpensFromItsOwnBlocks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawNearBoundary := func(label string, limit int) int {
			position := rapid.IntRange(0, 4).Draw(t, label+" block")*model.BlockContentSize +
				rapid.IntRange(-40, 40).Draw(t, label)
			return min(max(position, 0), limit)
		}
		size := 1 + drawNearBoundary("size", model.MaxContentSize)
		offset := drawNearBoundary("offset", size-1)
		length := 1 + drawNearBoundary("length", size-offset-1)
		sealer := GenerateCipher(testKey, size)
		sealed := sealer.Seal(generateContent(size))
		require.Equal(t, size, model.ComputeContentSize(len(sealed)))

		opener := NewCipher(testKey, sealer.GetSeal(), size)
		span := opener.LocateRange(offset, length)
		require.Less(t, span.Length, model.ComputeSealedSize(length)+2*model.SealedBlockSize)
		content, err := opener.Open(span, sealed[span.Offset:][:span.Length])
		require.NoError(t, err)
		require.True(t, bytes.Equal(generateContent(size)[offset:][:length], content[span.SkippedSize:][:length]))
	})
}

func TestBlocksOpenOnlyAtTheirPositionInTheirBlob(t *testing.T) {
	const size, blockSize = 3 * model.BlockContentSize, model.SealedBlockSize
	blobCipher := GenerateCipher(testKey, size)
	sealed, other := blobCipher.Seal(generateContent(size)), GenerateCipher(testKey, size).Seal(generateContent(size))
	flipped := slices.Clone(sealed)
	flipped[blockSize+7] ^= 1
	for name, blocks := range map[string][]byte{
		"flipped bit":           flipped,
		"swapped blocks":        slices.Concat(sealed[blockSize:2*blockSize], sealed[:blockSize], sealed[2*blockSize:]),
		"block of another blob": slices.Concat(sealed[:blockSize], other[blockSize:]),
		"missing block":         slices.Clone(sealed[:2*blockSize]),
	} {
		_, err := blobCipher.Open(blobCipher.LocateRange(0, size), blocks)
		require.Equal(t, model.CodeBlobCorrupt, model.CodeOf(err), name)
	}
	shortened := NewCipher(testKey, blobCipher.GetSeal(), 2*model.BlockContentSize)
	_, err := shortened.Open(shortened.LocateRange(0, 2*model.BlockContentSize), sealed[:2*blockSize])
	require.Equal(t, model.CodeBlobCorrupt, model.CodeOf(err), "a prefix is not a blob")
}

func TestDescriptorIsSealedAndBoundToItsNames(t *testing.T) {
	descriptor := &Descriptor{WrittenAt: 5, Transfer: 6, Index: 1, Summary: &model.Object{
		Size: 10, Attributes: model.Attributes{Headers: []model.Pair{{Name: "x-amz-meta-city", Value: "Helsinki"}}},
	}}
	encoded := GenerateCipher(testKey, 10).SealDescriptor(descriptor, "photos", "a.jpg")
	require.NotContains(t, string(encoded), "Helsinki")
	seal, err := ParseSeal(encoded)
	require.NoError(t, err)
	opened, err := NewCipher(testKey, seal, 10).OpenDescriptor(encoded, "photos", "a.jpg")
	require.NoError(t, err)
	require.Equal(t, descriptor, opened)

	_, err = NewCipher(testKey, seal, 10).OpenDescriptor(encoded, "photos", "b.jpg")
	require.Error(t, err)
	for size := range encoded {
		_, err = NewCipher(testKey, seal, 10).OpenDescriptor(encoded[:size], "photos", "a.jpg")
		require.Error(t, err)
	}
}

func BenchmarkSealAndOpen(b *testing.B) {
	for _, size := range []int{4 << 10, 2 << 20} {
		content := generateContent(size)
		b.Run(fmt.Sprint("seal/", size), func(b *testing.B) {
			for b.Loop() {
				blobCipher := GenerateCipher(testKey, size)
				blobCipher.SealDescriptor(&Descriptor{Summary: &model.Object{}}, "photos", "a.jpg")
				blobCipher.Seal(content)
			}
		})
		b.Run(fmt.Sprint("seal and open/", size), func(b *testing.B) {
			for b.Loop() {
				sealer := GenerateCipher(testKey, size)
				sealer.SealDescriptor(&Descriptor{Summary: &model.Object{}}, "photos", "a.jpg")
				opener := NewCipher(testKey, sealer.GetSeal(), size)
				_, err := opener.Open(opener.LocateRange(0, size), sealer.Seal(content))
				require.NoError(b, err)
			}
		})
	}
}

func TestBlobKeyIsHKDF(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rapid.SliceOfN(rapid.Byte(), 48, 48).Draw(t, "secret and salt")
		expected, err := hkdf.Key(sha256.New, random[:32], random[32:], blobKeyInfo, keySize)
		require.NoError(t, err)
		actual := deriveBlobKey((*[32]byte)(random), (*[16]byte)(random[32:]))
		require.Equal(t, expected, actual[:])
	})
}

func BenchmarkNewCipher(b *testing.B) {
	for b.Loop() {
		NewCipher(testKey, model.Seal{}, 4096)
	}
}

func FuzzOpenDescriptor(f *testing.F) {
	seal := model.Seal{Key: testKey.ID}
	original := NewCipher(testKey, seal, 0).SealDescriptor(&Descriptor{Transfer: 1}, "photos", "a.jpg")
	f.Add(original)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		parsed, err := ParseSeal(encoded)
		if err == nil && parsed.Key == testKey.ID {
			_, err = NewCipher(testKey, parsed, 0).OpenDescriptor(encoded, "photos", "a.jpg")
			require.Equal(t, bytes.Equal(original, encoded), err == nil)
		}
	})
}
