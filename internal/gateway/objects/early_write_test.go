package objects

import (
	"bytes"
	"crypto/md5"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

func putPart(t *testing.T, store *Store, data []byte, verify func(PayloadHashes) error) (*model.Part, error) {
	cluster := store.index.(*testCluster)
	upload := cluster.requireCommit(t, indexcmd.Command{CreateUpload: &indexcmd.CreateUpload{
		Bucket: cluster.bucket.ID, Upload: model.Upload{Key: "key"},
	}}).Upload
	return store.PutPart(t.Context(), PartRequest{
		Bucket: cluster.bucket, Key: "key", Upload: upload, Number: 1,
		Payload: Payload{Reader: bytes.NewReader(data), Size: int64(len(data)), Verify: verify},
	})
}

func TestPartIsStoredBeforeItsVerificationIfMemoryIsFree(t *testing.T) {
	source := generateBytes(4*model.MaxContentSize + minEarlyWriteSize)
	for _, test := range []struct {
		size, heldBytes int64
		isEarly         bool
	}{
		{minEarlyWriteSize - 1, 0, false}, {minEarlyWriteSize, 0, true}, {copyBatchSize + minEarlyWriteSize, 0, true},
		{model.MaxContentSize, 0, true}, {int64(len(source)), 0, true},
		{minEarlyWriteSize, pressureUtilization * MinMemoryBytes, false},
	} {
		store, cluster := newTestStore(t)
		held, _ := store.memory.gate.TryAcquire(test.heldBytes)
		data, storedCount := source[:test.size], 0
		part, err := putPart(t, store, data, func(PayloadHashes) error {
			cluster.mutex.Lock()
			defer cluster.mutex.Unlock()
			storedCount = len(cluster.blobs)
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, test.isEarly, storedCount > 0, test)
		require.Equal(t, md5.Sum(data), part.MD5, test)
		held.Release()
		require.Zero(t, store.memory.GetUtilization(), test)
		requireRange(t, store, &model.Object{Size: part.Size, Blobs: part.Blobs, Seals: part.Seals}, 0, data)
	}
}

func TestPartThatIsWrittenEarlyIsCommittedOnlyAfterItsVerification(t *testing.T) {
	store, cluster := newTestStore(t)
	data, refusal := generateBytes(minEarlyWriteSize), model.Errorf("BadDigest", "the digest differs")
	_, err := putPart(t, store, data, func(hashes PayloadHashes) error {
		require.Equal(t, md5.Sum(data), hashes.MD5)
		return refusal
	})
	require.Equal(t, refusal.Code, model.CodeOf(err))
	require.Len(t, cluster.blobs, 1)
	require.Zero(t, cluster.countCommands(func(command indexcmd.Command) bool { return command.PutPart != nil }))
	require.Zero(t, store.memory.GetUtilization())

	cluster.staleCount = 2
	part, err := putPart(t, store, data, nil)
	require.NoError(t, err)
	requireRange(t, store, &model.Object{Size: part.Size, Blobs: part.Blobs, Seals: part.Seals}, 0, data)
}
