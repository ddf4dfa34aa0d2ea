package mirror

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/changelog"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/archive"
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

func TestGapInTheLogIsClosedByAComparison(t *testing.T) { testGap(t, false) }

func TestGapInTheLogIsClosedFromTheArchive(t *testing.T) { testGap(t, true) }

func testGap(t *testing.T, hasArchive bool) {
	s, second := startSites(t, smallCluster)
	bucket, mirrored := s.source.CreateVersionedBucket("photos"), second.OpenBucket("photos", "gateway-1")
	putVariedObjects(t, bucket, "")
	bucket.PutRandomObject("edited", 100)
	client, archiveDirectory := s.source.ConnectMetadata(), filepath.Join(t.TempDir(), "archive")
	if hasArchive {
		follower := s.source.NewCommand(s.source.Dev.Executable, "backup", "--follow", archiveDirectory)
		follower.Stderr = t.Output()
		require.NoError(t, follower.Start())
		t.Cleanup(func() { _ = follower.Wait() })
		harness.WaitUntil(t, func() error {
			_, err := os.Stat(filepath.Join(archiveDirectory, "archive.json"))
			return err
		})
	}
	s.startMirror("photos")
	s.requireConvergence("photos")
	s.killMirror()
	changeAttributes(t, bucket, "")
	bucket.PutRandomObject("edited", 100)
	require.NoError(t, bucket.DeleteObject(t.Context(), "järvi 1+1=2%&?#.jpg"))

	var log strings.Builder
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
		Logger: slog.New(slog.NewTextHandler(io.MultiWriter(t.Output(), &log), nil)),
	}
	if hasArchive {
		waitForArchive(t, bucket, changelog.NewReader(client), archiveDirectory)
		config.ReadArchive = func(position model.Witness, visit func(changelog.Page) error) error {
			return archive.ReadLogAfter(archiveDirectory, nil, position, visit)
		}
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	ctx, stopMirror := context.WithCancel(t.Context())
	running.Go(func() { assert.NoError(t, mirror.Run(ctx, config)) })
	s.requireConvergence("photos")
	stopMirror()
	running.Wait()
	versionCounts := map[string]int{}
	for _, version := range harness.ListVersions(t, mirrored) {
		versionCounts[*version.Key]++
	}
	require.Subset(t, versionCounts, map[string]int{"edited": 2, "empty": 1, "large": 1, "multipart": 1})
	require.Equal(t, !hasArchive, strings.Contains(log.String(), "compares every key again"))
}

// waitForArchive returns once the archive has an entry that was committed after the call.
func waitForArchive(t *testing.T, bucket *harness.Bucket, log *changelog.Reader, directory string) {
	end, err := log.FindEnd(t.Context())
	require.NoError(t, err)
	require.NoError(t, bucket.DeleteObject(t.Context(), "missing"))
	harness.WaitUntil(t, func() error {
		return archive.ReadLogAfter(directory, nil, end, func(changelog.Page) error { return nil })
	})
}
