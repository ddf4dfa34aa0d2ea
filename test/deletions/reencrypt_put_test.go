package deletions

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReencryptionMissesNoPutInProgress(t *testing.T) {
	c := startSmallCluster(t)
	photos := c.CreateBucket("photos")
	finishPut := startLargePut(t, photos)
	c.Run("data-key", "rotate", "--now")
	c.Run("data-key", "reencrypt")
	require.Equal(t, http.StatusServiceUnavailable, finishPut())
	require.NotContains(t, c.Run("data-key", "reencrypt"), "Re-encrypted 1 ")
	photos.RequireObject("photo", photos.PutRandomObject("photo", 10))

	finishPut = startLargePut(t, photos)
	c.Run("data-key", "rotate", "--now")
	require.Equal(t, http.StatusOK, finishPut())
	photos.RequireObject("photo", make([]byte, 48<<20)) // A rotation alone refuses no PUT.
}
