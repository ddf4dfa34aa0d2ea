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

// failureRecordCluster reports format, and refuses the blobs that have a sibling.
type failureRecordCluster struct {
	*testCluster
	format model.Format
}

func (c failureRecordCluster) GetState() indexquery.State {
	state := c.testCluster.GetState()
	state.Format = c.format
	return state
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
	for format, expected := range map[model.Format]model.Code{
		model.Format3: model.CodeNoSuchKey, model.Format4: model.CodeUnavailable,
	} {
		store, cluster := newTestStore(t)
		store.index, store.blobs = failureRecordCluster{cluster, format}, failureRecordCluster{cluster, format}
		_, err := store.Put(t.Context(), PutRequest{
			Requester: metaclient.NoRequester, Bucket: cluster.bucket, Key: "photo",
			Condition: indexcmd.Condition{IfMatch: "*"}, Payload: Payload{Reader: strings.NewReader("photo"), Size: 5},
		})
		require.Equal(t, expected, model.CodeOf(err))
	}
}
