package objects

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/indextest"
)

func TestInterruptedAndRepeatedPartsTakeNoQuota(t *testing.T) {
	store, cluster := newTestStore(t)
	data := generateBytes(3 * model.MaxContentSize)
	cluster.requireCommit(t, indexcmd.Command{UpdateBucket: &indexcmd.UpdateBucket{
		Bucket: cluster.bucket.ID, QuotaBytes: new(int64(len(data))),
	}})
	upload := indexcmd.UploadRef{Target: indexcmd.ObjectKey{Bucket: cluster.bucket.ID, Key: "video"}}
	upload.ID = cluster.requireCommit(t, indexcmd.Command{CreateUpload: &indexcmd.CreateUpload{
		Bucket: cluster.bucket.ID, Upload: model.Upload{Key: "video"},
	}}).Upload
	putPart := func(sentSize int) model.Code {
		_, err := store.PutPart(t.Context(), PartRequest{
			Bucket: cluster.bucket, Key: "video", Upload: upload.ID, Number: 1,
			Payload: Payload{Reader: bytes.NewReader(data[:sentSize]), Size: int64(len(data))},
		})
		store.aborts.Wait()
		return model.CodeOf(err)
	}
	require.Equal(t, model.CodeIncompleteBody, putPart(len(data)-1))
	require.Empty(t, putPart(len(data)))
	require.Empty(t, putPart(len(data)))
	isAbort := func(command indexcmd.Command) bool { return command.AbortUpload != nil }
	require.Equal(t, 1, cluster.countCommands(isAbort))
	require.NoError(t, indextest.Audit(cluster.index))

	cluster.requireCommit(t, indexcmd.Command{AbortUpload: &upload})
	require.Equal(t, model.CodeNoSuchUpload, putPart(len(data)))
}
