package salvage

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
	"photostore/test/knownbug"
)

// markUndoTime returns a value for --to. The time of a salvaged upload is an estimate, so it leaves a margin.
func markUndoTime() string {
	time.Sleep(time.Second)
	defer time.Sleep(100 * time.Millisecond)
	return time.Now().UTC().Format(time.RFC3339Nano)
}

func TestUndoKeepsADeleteThatWasRepeatedAfterARestore(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	c.photos = c.CreateVersionedBucket("versioned")
	for _, key := range []string{"deleted", "private", "mistake"} {
		c.putText(c.photos, key, "content", types.ObjectCannedACLPublicRead)
	}
	backup := c.takeBackup()
	applyChanges := func() {
		require.NoError(t, c.photos.DeleteObject(t.Context(), "deleted"))
		_, err := c.photos.Client.PutObjectAcl(t.Context(),
			&s3.PutObjectAclInput{Bucket: &c.photos.Name, Key: new("private"), ACL: types.ObjectCannedACLPrivate})
		require.NoError(t, err)
	}
	applyChanges()
	target := markUndoTime()
	requireUndoKeepsChanges := func() {
		output := c.Run("undo", "versioned", "--to", target)
		require.NoError(t, c.checkStatus("deleted", http.StatusNotFound))
		require.Contains(t, output, "unknown\tversioned/deleted\n")
		require.Contains(t, output, "unknown\tversioned/private\n")
	}
	c.wipeMembers()
	c.Run("restore", "--accept-loss", backup)
	c.Run("finish-restore")
	c.Run("open", "--key", c.GetLayout().AccessKeyID)
	restoredAt := markUndoTime()
	applyChanges()
	requireUndoKeepsChanges()

	c.Run("open")
	c.WaitForReadiness("gateway-1")
	openedAt := markUndoTime()
	require.NoError(t, c.photos.DeleteObject(t.Context(), "mistake"))
	requireUndoKeepsChanges()
	require.Contains(t, c.Run("undo", "versioned", "--to", target), "unknown\tversioned/mistake\n")
	require.NoError(t, c.checkStatus("mistake", http.StatusNotFound))
	c.Run("undo", "versioned", "--to", openedAt)
	require.NoError(t, c.checkStatus("deleted", http.StatusNotFound))
	require.NoError(t, c.checkStatus("mistake", http.StatusOK))
	require.Equal(t, http.StatusForbidden, c.getAnonymousStatus("versioned/private"))

	c.Run("undo", "versioned", "--to", restoredAt)
	require.NoError(t, c.checkStatus("deleted", http.StatusOK))
}

func TestKnownBugUndoAfterARestoreKeepsAnUploadThatWasInProgress(t *testing.T) {
	const key = "upload in progress"
	c := startCluster(t, 3)
	c.photos = c.CreateVersionedBucket("versioned")
	c.photos.PutRandomObject("first", 100)
	backup := c.takeBackup()
	c.Pause("data-2", "data-3")
	result := make(chan error, 1)
	go func() {
		_, err := c.photos.Client.PutObject(t.Context(),
			&s3.PutObjectInput{Bucket: &c.photos.Name, Key: new(key), Body: strings.NewReader("content")})
		result <- err
	}()
	harness.WaitUntil(t, func() error {
		if len(c.FindStoredBytes("data-1", []byte(key))) == 0 {
			return errors.New("the blob is not stored")
		}
		return nil
	})
	const clockMargin = 100 * time.Millisecond
	time.Sleep(clockMargin)
	target := time.Now().UTC().Format(time.RFC3339Nano)
	time.Sleep(2 * time.Millisecond) // Versions have their times in milliseconds.
	c.Resume("data-2", "data-3")
	require.NoError(t, <-result)
	require.Contains(t, c.Run("undo", "versioned", "--to", target, "--dry-run"), "hide\t")

	c.runDrill(backup)
	require.Contains(t, c.Run("undo", "versioned", "--to", target), "unknown\tversioned/"+key+"\n")
	knownbug.ExpectFailure(t, c.checkStatus(key, http.StatusNotFound))
}
