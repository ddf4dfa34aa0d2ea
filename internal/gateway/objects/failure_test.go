package objects

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/dataclient"
)

// failureRecordCluster reports format, and refuses the blobs that have a sibling. Its queries return an object that
// its commits do not find, as if a DELETE had come between them.
type failureRecordCluster struct{ *testCluster }

func (c failureRecordCluster) Query(
	context.Context, indexquery.Query,
) (indexquery.QueryResult, indexquery.State, error) {
	return indexquery.QueryResult{Bucket: c.bucket, Object: &model.Object{Version: 1}}, c.GetState(), nil
}

func (c failureRecordCluster) WriteBlob(
	ctx context.Context, label dataclient.Label, data *buffer.Buffer,
) (dataclient.StoredBlob, error) {
	if label.Sibling != nil {
		return dataclient.StoredBlob{}, model.Errorf(model.CodeDiskFull, "the disks are full")
	}
	return c.testCluster.WriteBlob(ctx, label, data)
}

func TestFailedPreconditionIsReportedOnlyOnceTheDisksRecordIt(t *testing.T) {
	store, cluster := newTestStore(t)
	store.index, store.blobs = failureRecordCluster{cluster}, failureRecordCluster{cluster}
	_, err := store.Put(t.Context(), PutRequest{
		Requester: metaclient.NoRequester, Bucket: cluster.bucket, Key: "photo",
		Condition: indexcmd.Condition{IfMatch: "*"}, Payload: Payload{Reader: strings.NewReader("photo"), Size: 5},
	})
	require.Equal(t, model.CodeUnavailable, model.CodeOf(err))
}

func TestUploadWithAnUnsatisfiedConditionReachesNoDisk(t *testing.T) {
	store, cluster := newTestStore(t)
	put := func(condition indexcmd.Condition) model.Code {
		_, err := store.Put(t.Context(), PutRequest{
			Requester: metaclient.NoRequester, Bucket: cluster.bucket, Key: "photo",
			Condition: condition, Payload: Payload{Reader: strings.NewReader("photo"), Size: 5},
		})
		return model.CodeOf(err)
	}
	require.Equal(t, model.CodeNoSuchKey, put(indexcmd.Condition{IfMatch: "*"}))
	require.Empty(t, put(indexcmd.Condition{IfAbsent: true}))
	require.Equal(t, model.CodePreconditionFailed, put(indexcmd.Condition{IfAbsent: true}))
	require.Equal(t, model.CodePreconditionFailed, put(indexcmd.Condition{IfMatch: "other"}))
	require.Len(t, cluster.blobs, 1)
}
