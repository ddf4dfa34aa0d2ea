package objects

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func putPayload(t *testing.T, store *Store, payload Payload) (*model.Object, error) {
	return store.Put(t.Context(), PutRequest{
		Requester: metaclient.NoRequester, Bucket: store.index.(*testCluster).bucket, Key: "key", Payload: payload,
	})
}

func putBytes(t *testing.T, store *Store, data []byte) *model.Object {
	object, err := putPayload(t, store, Payload{Reader: bytes.NewReader(data), Size: int64(len(data))})
	require.NoError(t, err)
	return object
}

func requireRange(t *testing.T, store *Store, object *model.Object, offset int, expected []byte) {
	reader, err := store.OpenReader(t.Context(), object, int64(offset), int64(len(expected)))
	require.NoError(t, err)
	defer reader.Close()
	var actual bytes.Buffer
	_, err = reader.WriteTo(&actual)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual.Bytes()), "%d bytes from offset %d", len(expected), offset)
}

func TestRoundTripsEverySizeAroundABlobBoundary(t *testing.T) {
	source := generateBytes(5*model.MaxContentSize + 3)
	for _, size := range []int{
		0, 1, model.BlockContentSize, model.BlockContentSize + 1, minBackgroundSize, sealBatchSize, sealBatchSize + 1,
		model.MaxContentSize, model.MaxContentSize + 1, len(source),
	} {
		data := source[:size]
		expectedChecksum := sha256.Sum256(data)
		for _, declaredSize := range []int64{int64(size), -1} {
			store, _ := newTestStore(t)
			object, err := putPayload(t, store, Payload{
				Reader: iotest.HalfReader(bytes.NewReader(data)), Size: declaredSize,
				MaxSize: 5 << 30, ChecksumAlgorithm: model.ChecksumSHA256,
			})
			require.NoError(t, err)
			assert.Len(t, object.Blobs, max(1, (size+model.MaxContentSize-1)/model.MaxContentSize))
			assert.Equal(t, md5.Sum(data), object.MD5)
			assert.Equal(t, expectedChecksum[:], object.Checksum.Value)
			requireRange(t, store, object, 0, data)
			assert.Zero(t, store.memory.GetUtilization())
		}
	}
}

func TestReadsRangesAcrossBlobs(t *testing.T) {
	store, _ := newTestStore(t)
	data := generateBytes(2*model.MaxContentSize + 10)
	object := putBytes(t, store, data)
	boundaries := []int{0, 1, model.MaxContentSize - 1, model.MaxContentSize, 2*model.MaxContentSize + 1, len(data)}
	for index, start := range boundaries {
		for _, end := range boundaries[index:] {
			requireRange(t, store, object, start, data[start:end])
		}
	}
	_, err := store.OpenReader(t.Context(), object, 1, object.Size)
	assert.Equal(t, model.CodeInvalidArgument, model.CodeOf(err))
}

func TestCopiesAnObjectIntoAPartWithTheMinimumOfMemory(t *testing.T) {
	store, cluster := newTestStore(t)
	upload := cluster.requireCommit(t, indexcmd.Command{CreateUpload: &indexcmd.CreateUpload{
		Bucket: cluster.bucket.ID, Upload: model.Upload{Key: "copy"},
	}}).Upload
	data := generateBytes(6 * model.MaxContentSize)
	source := putBytes(t, store, data)
	reader, err := store.OpenCopySource(t.Context(), source, 0, source.Size)
	require.NoError(t, err)
	defer reader.Close()
	part, err := store.PutPart(t.Context(), PartRequest{
		Bucket: cluster.bucket, Key: "copy", Upload: upload, Number: 1, Payload: Payload{
			Reader: reader, Size: source.Size,
		},
	})
	require.NoError(t, err)
	requireRange(t, store, &model.Object{Size: part.Size, Blobs: part.Blobs, Seals: part.Seals}, 0, data)
}

func TestCommitsNothingForAnInvalidPayload(t *testing.T) {
	refusal := model.Errorf("BadDigest", "the digest differs")
	for _, size := range []int64{5, model.MaxContentSize + 5} {
		data := generateBytes(int(size))
		for name, testCase := range map[string]struct {
			payload  Payload
			expected model.Code
		}{
			"error after the last byte": {Payload{
				Reader: io.MultiReader(bytes.NewReader(data), iotest.ErrReader(refusal)), Size: size,
			}, refusal.Code},
			"failed verification": {Payload{
				Reader: bytes.NewReader(data), Size: size, Verify: func(PayloadHashes) error { return refusal },
			}, refusal.Code},
			"short": {
				Payload{Reader: bytes.NewReader(data), Size: size + 1}, model.CodeIncompleteBody,
			},
			"above the limit": {
				Payload{Reader: bytes.NewReader(data), Size: -1, MaxSize: size - 1}, model.CodeEntityTooLarge,
			},
		} {
			store, cluster := newTestStore(t)
			_, err := putPayload(t, store, testCase.payload)
			assert.Equal(t, testCase.expected, model.CodeOf(err), name)
			assert.Zero(t, store.memory.GetUtilization(), name)
			store.Close()
			assert.Zero(t,
				cluster.countCommands(func(command indexcmd.Command) bool { return command.PutObject != nil }), name)
			abortCount := cluster.countCommands(func(command indexcmd.Command) bool {
				return command.AbortUpload != nil
			})
			assert.EqualValues(t, size/model.MaxContentSize, abortCount, name)
		}
	}
}

func TestWritesAgainAfterAStalePlacement(t *testing.T) {
	store, cluster := newTestStore(t)
	data := generateBytes(model.MaxContentSize + 1)
	cluster.staleCount = 3
	requireRange(t, store, putBytes(t, store, data), 0, data)
	assert.Len(t, cluster.blobs, 2+3)

	cluster.staleCount = maxPlacementAttempts
	_, err := putPayload(t, store, Payload{Reader: bytes.NewReader(data[:1]), Size: 1})
	assert.Equal(t, model.CodeUnavailable, model.CodeOf(err))
}

func TestAnUnreadableBlobEndsTheStreamWithAnError(t *testing.T) {
	store, cluster := newTestStore(t)
	object := putBytes(t, store, generateBytes(2*model.MaxContentSize+1))
	delete(cluster.blobs, object.Blobs[1].ID)

	reader, err := store.OpenReader(t.Context(), object, 0, object.Size)
	require.NoError(t, err)
	writtenSize, err := reader.WriteTo(io.Discard)
	assert.Equal(t, model.CodeUnavailable, model.CodeOf(err))
	assert.EqualValues(t, model.MaxContentSize, writtenSize)
	require.NoError(t, reader.Close())

	_, err = store.OpenReader(t.Context(), object, model.MaxContentSize, 1)
	assert.Equal(t, model.CodeUnavailable, model.CodeOf(err), "the first blob is read before the status line")
	assert.Zero(t, store.memory.GetUtilization())
}

func TestChecksumsMatchTheValuesOfS3(t *testing.T) {
	for algorithm, expected := range map[model.ChecksumAlgorithm]string{
		model.ChecksumCRC32: "NhCmhg==", model.ChecksumCRC32C: "mnG7TA==", model.ChecksumCRC64NVME: "M3eFcAZSQlc=",
		model.ChecksumSHA1: "qvTGHdzF6KLavt4PO0gs2a6pQ00=",
	} {
		checksum := NewChecksumHash(algorithm)
		checksum.Write([]byte("hello"))
		assert.Equal(t, expected, base64.StdEncoding.EncodeToString(checksum.Sum(nil)))
	}
}
