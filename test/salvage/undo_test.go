package salvage

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestUndoAfterARestoreUsesTheTimesOfTheUploads(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	versioned := c.CreateVersionedBucket("versioned")
	c.putText(versioned, "edited", "earlier", "")
	backup := c.takeBackup()
	keys := []string{"edited", "new", "damaged"}
	for _, key := range keys {
		c.putText(versioned, key, "expected", "")
	}
	// The time of a salvaged upload is an estimate of the metadata members' clocks.
	time.Sleep(time.Second)
	target := time.Now().UTC().Format(time.RFC3339Nano)
	time.Sleep(time.Second)
	c.putText(versioned, "damaged", "mistake", "")
	c.putText(versioned, "later", "mistake", "")
	c.runDrill(backup)

	require.Contains(t, c.Run("undo", "versioned", "--to", target), "unknown\tversioned/damaged\n")
	versioned.RequireObject("edited", []byte("expected"))
	versioned.RequireObject("new", []byte("expected"))
	for range 2 {
		c.Run("undo", "versioned", "--to", target, "--assume-no-lost-changes")
		for _, key := range keys {
			versioned.RequireObject(key, []byte("expected"))
		}
		_, err := versioned.GetObject(t.Context(), "later")
		require.Equal(t, http.StatusNotFound, harness.GetHTTPStatus(err))
	}
}

func TestUndoRevivesNoVersionWhoseDeleteWasLostBeforeAnOverwrite(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	versioned := c.CreateVersionedBucket("versioned")
	c.putText(versioned, "photo", "deleted", "")
	backup := c.takeBackup()
	require.NoError(t, versioned.DeleteObject(t.Context(), "photo"))
	target := markUndoTime()
	time.Sleep(time.Second)
	c.putText(versioned, "photo", "later", "")
	c.runDrill(backup)
	require.Contains(t, c.Run("undo", "versioned", "--to", target), "unknown\tversioned/photo\n")
	versioned.RequireObject("photo", []byte("later"))
}
