package deletions

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/internal/ops/undo"
	"photostore/test/harness"
)

func TestUndoSkipsAKeyWhoseNewestVersionIsRemovedMeanwhile(t *testing.T) {
	c := startSmallCluster(t)
	photos, keys := c.CreateVersionedBucket("photos"), []string{"zPP", "zPD", "zDP"}
	for _, key := range keys {
		photos.PutRandomObject(key, 10)
	}
	target := markTime()
	harness.PutNumberedObjects(t, photos, "first-page-", 1100)
	newestIDs := map[string]*string{}
	for _, key := range keys {
		for _, operation := range key[1:] {
			if operation == 'P' {
				output, err := photos.Client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &photos.Name, Key: &key})
				require.NoError(t, err)
				newestIDs[key] = output.VersionId
			} else {
				output, err := photos.Client.DeleteObject(t.Context(),
					&s3.DeleteObjectInput{Bucket: &photos.Name, Key: &key})
				require.NoError(t, err)
				newestIDs[key] = output.VersionId
			}
		}
	}
	index := &faultyIndex{Client: c.ConnectMetadata(), beforeCommit: func(int) {
		for key, id := range newestIDs {
			_, err := photos.Client.DeleteObject(t.Context(),
				&s3.DeleteObjectInput{Bucket: &photos.Name, Key: &key, VersionId: id})
			require.NoError(t, err)
		}
		clear(newestIDs)
	}}
	report, err := undo.Run(t.Context(), index, undo.Options{
		Bucket: photos.Name, Time: target, OnKey: func(string, undo.Action) {}, OnProgress: func(*undo.Report) {},
	})
	require.NoError(t, err)
	require.EqualValues(t, len(keys), report.ActionCounts[undo.ActionSkip])
	require.Equal(t, map[string]string{"zPP": "", "zPD": ""}, readContents(t, photos, keys))
}
