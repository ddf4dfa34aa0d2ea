package mirror

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/changelog"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/mirror"
	"photostore/test/harness"
)

// truncatedLog fails its first read as members do that have written 256 MiB since the position.
type truncatedLog struct {
	*changelog.Reader
	hasFailed atomic.Bool
}

func (l *truncatedLog) ReadAfter(ctx context.Context, position model.Witness) (changelog.Page, error) {
	if !l.hasFailed.Swap(true) {
		return changelog.Page{}, changelog.ErrTruncated
	}
	return l.Reader.ReadAfter(ctx, position)
}

func TestGapInTheLogIsClosedWithoutCopyingEqualObjects(t *testing.T) {
	s, second := startSites(t, smallCluster)
	bucket, mirrored := s.source.CreateVersionedBucket("photos"), second.OpenBucket("photos", "gateway-1")
	putVariedObjects(t, bucket, "")
	bucket.PutRandomObject("edited", 100)
	s.startMirror("photos")
	s.requireConvergence("photos")
	s.killMirror()
	versionCount := len(harness.ListVersions(t, mirrored))
	changeAttributes(t, bucket, "")
	bucket.PutRandomObject("edited", 100)
	require.NoError(t, bucket.DeleteObject(t.Context(), "järvi 1+1=2%&?#.jpg"))

	client := s.source.ConnectMetadata()
	config := mirror.Config{
		Name: "second", Directory: s.directory, Index: client, Log: &truncatedLog{Reader: changelog.NewReader(client)},
		OpenContent: func(ctx context.Context, object *model.Object, offset, length int64) (io.ReadCloser, error) {
			content, err := bucket.GetObject(ctx, object.Key)
			return io.NopCloser(io.NewSectionReader(bytes.NewReader(content), offset, length)), err
		},
		Destination: mirror.DestinationConfig{
			Endpoint: s.endpoint, Region: "us-east-1",
			AccessKeyID: s.credentials.AccessKeyID, SecretAccessKey: s.credentials.SecretAccessKey,
		},
		Buckets: map[string]string{"photos": "photos"}, Concurrency: 8,
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { assert.NoError(t, mirror.Run(t.Context(), config)) })
	s.requireConvergence("photos")
	require.Len(t, harness.ListVersions(t, mirrored), versionCount+1)
}
