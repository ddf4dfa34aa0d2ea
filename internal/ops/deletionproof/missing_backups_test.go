package deletionproof

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDirectoriesWithoutTheBackupsAreHolders(t *testing.T) {
	for _, test := range []struct {
		directories   []string
		archiveAge    time.Duration
		expectedCount int
	}{
		{[]string{"empty"}, time.Hour, 1}, {[]string{"archive", "empty"}, 0, 1}, {[]string{"single"}, 0, 1},
		{[]string{"single"}, time.Hour, 0}, {[]string{"archive", "single"}, 0, 0}, {nil, 0, 0},
	} {
		options := Options{
			BackupDirectories: test.directories,
			FindOldestBackupFile: func(directory string) (string, time.Time, error) {
				return map[string]string{"archive": "log-1", "single": "backup.json"}[directory], time.Time{}, nil
			},
			HasArchive: func(directory string) (bool, error) { return directory == "archive", nil },
		}
		holders, err := options.findMissingBackups(test.archiveAge)
		require.NoError(t, err)
		require.Len(t, holders, test.expectedCount, "%+v", test)
	}
}
