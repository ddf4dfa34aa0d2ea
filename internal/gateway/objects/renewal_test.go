package objects

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// blockedReader is an empty reader. Its Read starts the next generation, and returns once an upload has been renewed.
type blockedReader struct {
	t       *testing.T
	cluster *testCluster
}

func isRenewal(command indexcmd.Command) bool {
	return command.StageBlob != nil && command.StageBlob.Placement == nil
}

func (r blockedReader) Read([]byte) (int, error) {
	r.cluster.mutex.Lock()
	r.cluster.unobservedGenerations++
	r.cluster.mutex.Unlock()
	require.Eventually(r.t, func() bool { return r.cluster.countCommands(isRenewal) > 0 },
		30*time.Second, 10*time.Millisecond, "the upload was not renewed during Read")
	return 0, io.EOF
}

func TestRenewsItsUploadWhileASlowClientSendsABlob(t *testing.T) {
	store, cluster := newTestStore(t)
	data := generateBytes(model.MaxContentSize + 30)
	split := model.MaxContentSize + 10
	body := io.MultiReader(bytes.NewReader(data[:split]), blockedReader{t, cluster}, bytes.NewReader(data[split:]))
	_, err := putPayload(t, store, Payload{Reader: body, Size: int64(len(data))})
	require.NoError(t, err)
	require.Equal(t, 1, cluster.countCommands(isRenewal))
}

func TestReplaceBlobsRenewsItsUploadWhileItWaitsForTheFirstByte(t *testing.T) {
	store, cluster := newTestStore(t)
	data := generateBytes(100)
	version := putBytes(t, store, data)
	content := io.MultiReader(blockedReader{t, cluster}, bytes.NewReader(data))
	require.NoError(t, store.ReplaceBlobs(t.Context(), cluster.bucket, version, content))
	require.Equal(t, 1, cluster.countCommands(isRenewal))
}
