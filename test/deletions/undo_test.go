// Package deletions tests, on real processes, that deletes can be undone while their versions exist, and
// that their erasure can be proved afterwards.
package deletions

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/undo"
	"photostore/test/harness"
	"photostore/test/history"
)

const gcGrace = 4 * time.Second

// markTime returns a time between the timestamps, in milliseconds, of the previous and the next request.
func markTime() time.Time {
	const separation = 2 * time.Millisecond
	time.Sleep(separation)
	defer time.Sleep(separation)
	return time.Now()
}

// runUndoCommand returns the standard output, and whether the command has succeeded.
func runUndoCommand(t testing.TB, c *harness.Cluster, to time.Time, arguments ...string) (string, bool) {
	arguments = append([]string{"undo", "--to", to.Format(time.RFC3339Nano)}, arguments...)
	output, err := c.NewCommand(c.Dev.Executable, arguments...).Output()
	if exitErr, hasFailed := errors.AsType[*exec.ExitError](err); hasFailed {
		require.Contains(t, string(exitErr.Stderr), "some keys cannot get their state")
	} else {
		require.NoError(t, err)
	}
	return string(output), err == nil
}

// runUndo requires that the command fails exactly if it leaves a key lost or unknown.
func runUndo(t testing.TB, c *harness.Cluster, to time.Time, arguments ...string) map[undo.Action]int64 {
	var report undo.Report
	output, hasSucceeded := runUndoCommand(t, c, to, append(arguments, "--json")...)
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	require.Equal(t, report.IsComplete(), hasSucceeded)
	return report.ActionCounts
}

func readContents(t *testing.T, bucket *harness.Bucket, keys []string) map[string]string {
	contents := map[string]string{}
	for _, key := range keys {
		if content, err := bucket.GetObject(t.Context(), key); harness.GetHTTPStatus(err) != http.StatusNotFound {
			require.NoError(t, err)
			contents[key] = string(content)
		}
	}
	return contents
}

func TestUndoIsReversibleAndDestroysNoVersion(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1, GCGrace: gcGrace})
	ctx, photos := t.Context(), c.CreateVersionedBucket("photos")
	keys := []string{"a/deleted", "a/overwritten", "a/relabeled", "a/kept", "a/deleted before", "b/deleted", "a/new"}
	for _, key := range keys[:len(keys)-1] {
		_, err := photos.Client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &photos.Name, Key: &key, Body: strings.NewReader(key), ContentType: new("image/jpeg"),
		})
		require.NoError(t, err)
	}
	require.NoError(t, photos.DeleteObject(ctx, "a/deleted before"))
	before, beforeTime := readContents(t, photos, keys), markTime()
	harness.DeleteKeys(t, photos, []string{"a/deleted", "b/deleted"})
	photos.PutRandomObject("a/overwritten", 10)
	photos.PutRandomObject("a/new", 10)
	require.NoError(t, photos.PutObject(ctx, "a/relabeled", []byte("a/relabeled")))
	after, afterTime, versions := readContents(t, photos, keys), markTime(), harness.ListVersions(t, photos)

	expected := map[undo.Action]int64{"undelete": 1, "revert": 2, "hide": 1, "skip": 0}
	require.Equal(t, expected, runUndo(t, c, beforeTime, "s3://photos/a/", "--dry-run"))
	require.Equal(t, after, readContents(t, photos, keys))
	require.Equal(t, expected, runUndo(t, c, beforeTime, "photos/a/"))
	require.Equal(t, map[undo.Action]int64{"undelete": 1, "revert": 0, "hide": 0, "skip": 0},
		runUndo(t, c, beforeTime, "photos"))
	require.Equal(t, before, readContents(t, photos, keys))
	head, err := photos.Client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &photos.Name, Key: new("a/relabeled")})
	require.NoError(t, err)
	require.Equal(t, "image/jpeg", *head.ContentType)
	runUndo(t, c, afterTime, "photos")
	require.Equal(t, after, readContents(t, photos, keys))

	// The restored versions outlive the ones whose blobs they share.
	runUndo(t, c, beforeTime, "photos")
	for _, version := range versions {
		_, err := photos.Client.HeadObject(ctx,
			&s3.HeadObjectInput{Bucket: &photos.Name, Key: version.Key, VersionId: version.VersionId})
		require.NoError(t, err)
		if *version.Key != "a/kept" {
			_, err = photos.Client.DeleteObject(ctx,
				&s3.DeleteObjectInput{Bucket: &photos.Name, Key: version.Key, VersionId: version.VersionId})
			require.NoError(t, err)
		}
	}
	c.WaitForGracePeriods(2)
	require.True(t, c.RunFsck("--deep").IsClean())
	require.Equal(t, before, readContents(t, photos, keys))

	c.CreateBucket("unversioned")
	require.Contains(t, c.TryRun("undo", "unversioned", "--to=0s").Stderr, "does not have versioning enabled")
	require.Contains(t, c.TryRun("undo", "photos", "--to=24h").Stderr, "after the given time")
}

// faultyIndex calls beforeCommit before each commit, and loses the answer to every second one.
type faultyIndex struct {
	*metaclient.Client
	beforeCommit func(commitCount int)
	commitCount  int
}

func (f *faultyIndex) CommitAll(ctx context.Context, commands []indexcmd.Command) ([]indexcmd.CommandResult, error) {
	f.beforeCommit(f.commitCount)
	f.commitCount++
	results, err := f.Client.CommitAll(ctx, commands)
	if f.commitCount%2 == 1 {
		return nil, model.Errorf(model.CodeOutcomeUnknown, "the test has dropped the answer")
	}
	return results, err
}

func TestUndoKeepsConcurrentWritesThroughALeaderFailure(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, harness.Options{DataNodeCount: 3, GatewayCount: 1})
	photos := c.CreateVersionedBucket("photos")
	keys := harness.PutNumberedObjects(t, photos, "photo-", 1100)
	expected, beforeTime := readContents(t, photos, keys), markTime()
	harness.DeleteKeys(t, photos, keys)
	recording := c.StartRecording(history.Config{Seed: 1, ConcurrentGroupCount: 4})
	recording.WaitForService()

	leader := c.GetStatus().Leader
	index := &faultyIndex{Client: c.ConnectMetadata(), beforeCommit: func(commitCount int) {
		switch commitCount {
		case 0:
			// The first two keys are in the commit that follows, and the last two are not listed yet.
			for _, pair := range [][]string{keys[:2], keys[len(keys)-2:]} {
				expected[pair[0]] = string(photos.PutRandomObject(pair[0], 10))
				require.NoError(t, photos.DeleteObject(t.Context(), pair[1]))
				delete(expected, pair[1])
			}
		case 2:
			c.Kill(leader)
		}
	}}
	report, err := undo.Run(t.Context(), index, undo.Options{
		Bucket: photos.Name, Time: beforeTime, OnKey: func(string, undo.Action) {}, OnProgress: func(*undo.Report) {},
	})
	require.NoError(t, err)
	require.Equal(t, map[undo.Action]int64{"undelete": 1096, "revert": 0, "hide": 0, "skip": 4}, report.ActionCounts)
	c.Start(leader)
	recording.WaitForService()
	recording.Stop()
	recording.CheckHistory()
	require.Equal(t, expected, readContents(t, photos, keys))
	require.Len(t, harness.ListVersions(t, photos), 1100+1096+2)
	c.WaitForReadiness(leader)
	c.Run("member", "verify")
}
