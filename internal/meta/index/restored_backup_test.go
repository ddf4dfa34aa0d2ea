package index

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/test/knownbug"
)

func TestKnownBugRestoredFirstBackupIsNotRecorded(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	require.NoError(t, f.StartLineage(f.GetPosition(), model.RestoreBackup))
	var violation error
	if f.GetSettings().LastBackupAt == 0 {
		violation = errors.New("LastBackupAt is 0 in an index that was restored from a backup")
	}
	knownbug.ExpectFailure(t, violation)
}
