package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestUploadIsComparedWithTheWriteTimeOfAVersionWithARaisedDate(t *testing.T) {
	const offset = 600_000
	version := &model.Object{
		Version: lastRestoredID, ModifiedAt: backupTime + offset, Origin: model.VersionOrigin{TimeOffset: offset},
	}
	target := targetKey{versions: []*model.Object{version}, lastRestoredID: lastRestoredID}
	require.Equal(t, []copyStep{{outcome: OutcomeOlder}, {OutcomeCopied, true}},
		planCopies([]*model.Object{buildUpload(backupTime - 1), buildUpload(backupTime + 1)}, target))
	require.True(t, mayFollowRequest(version, backupTime-1, model.RestoreUnknown))
	require.False(t, mayFollowRequest(version, backupTime+1, model.RestoreUnknown))
}
