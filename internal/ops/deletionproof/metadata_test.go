package deletionproof

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

func TestBackupMustFollowThePassByDateAndByLogIndex(t *testing.T) {
	for _, test := range []struct {
		createdAt     int64
		index         model.LogIndex
		expectedCount int
	}{{999, 51, 1}, {1001, 49, 1}, {1001, 0, 1}, {1001, 51, 0}} {
		options := Options{
			FindOldestBackupFile: func(string) (string, time.Time, error) {
				return "backup/backup.json", time.UnixMilli(test.createdAt), nil
			},
			FindLowestBackupIndex: func(string) (string, model.LogIndex, error) {
				return "backup/backup.json", test.index, nil
			},
		}
		holders, err := options.findBackupBefore("backup", wire.ErasurePass{EndedAt: 1000, EndIndex: 50})
		require.NoError(t, err)
		require.Len(t, holders, test.expectedCount, "%+v", test)
	}
}
