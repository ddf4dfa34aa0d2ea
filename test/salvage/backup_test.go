package salvage

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackupSeriesRestoresAndReportsItsAge(t *testing.T) {
	const metric = "photostore_index_last_backup_timestamp_seconds"
	c, parent := startCluster(t, 3), filepath.Join(t.TempDir(), "backups")
	require.Zero(t, c.ReadMetric("meta-1", metric))
	c.Run("backup", "--keep=1", parent)
	content, startedAt := c.photos.PutRandomObject("photo", 100), time.Now()
	c.Run("backup", "--keep=1", parent)
	require.GreaterOrEqual(t, c.ReadMetric("meta-1", metric), float64(startedAt.Unix()))

	backups, err := os.ReadDir(parent)
	require.NoError(t, err)
	require.Len(t, backups, 1)
	c.restoreBackup(filepath.Join(parent, backups[0].Name()))
	c.photos.RequireObject("photo", content)
	c.Run("collection", "on")
}
