package salvage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/knownbug"
)

func TestQueriesOfARestoreAreLinearInTheOverwritesOfAKey(t *testing.T) {
	const uploadCount, maxQueriesPerUpload = 200, 50
	c := startUnreplicatedCluster(t, 1)
	c.Run("background", "gc-grace", "15m")
	backup := c.takeBackup()
	for number := range uploadCount {
		c.putText(c.photos, "feed", fmt.Sprint(number), "")
	}
	c.runDrill(backup)
	require.Less(t, int(c.ReadMetric("meta-1", "photostore_index_queries_total")), uploadCount*maxQueriesPerUpload)
	c.photos.RequireObject("feed", fmt.Append(nil, uploadCount-1))
	require.Len(t, listVersionKeys(t, c.openBucket("replaced-photos")), uploadCount-1)
}

// The uploads of different keys share log entries. Each upload of one key waits for four of its own.
func TestKnownBugRestoreCommitsTheUploadsOfAKeySerially(t *testing.T) {
	const uploadCount = 50
	c := startUnreplicatedCluster(t, 1)
	c.Run("background", "gc-grace", "15m")
	backup := c.takeBackup()
	for number := range uploadCount {
		c.putText(c.photos, "feed", fmt.Sprint(number), "")
	}
	c.wipeMembers()
	c.Run("restore", "--accept-loss", backup)
	client := c.ConnectMetadata()
	before, err := client.RefreshState(t.Context())
	require.NoError(t, err)
	c.Run("finish-restore")
	after, err := client.RefreshState(t.Context())
	require.NoError(t, err)
	var violation error
	if entryCount := after.Index - before.Index; entryCount > 3*uploadCount {
		violation = fmt.Errorf("%d uploads of one key took %d log entries", uploadCount, entryCount)
	}
	knownbug.ExpectFailure(t, violation)
}
