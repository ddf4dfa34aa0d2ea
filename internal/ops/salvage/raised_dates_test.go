package salvage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/test/knownbug"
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

func TestReencryptionsRecordWriteTimesInTheOrderOfTheVersions(t *testing.T) {
	for version, expected := range map[model.VersionID]int64{3: 1000, 2: 999, 1: 998} {
		page := &indexquery.ObjectPage{
			Objects: []indexquery.ListedObject{
				{Version: 3, ModifiedAt: 9000}, {Version: 2, ModifiedAt: 9000}, {Key: "other", Version: 4},
			},
			Origins: []model.VersionOrigin{{TimeOffset: 8000}, {}, {}},
		}
		require.Equal(t, expected, computeWriteTime(&model.Object{Version: version, ModifiedAt: 9000}, page))
	}
}

// A gateway writes a version at 1000, which is re-encrypted and then overwritten at 2000.
func TestKnownBugReencryptionOfAFutureDateFollowsItsOverwrite(t *testing.T) {
	checkOrder := func(gatewayTime int64) error {
		page := &indexquery.ObjectPage{Objects: []indexquery.ListedObject{{Version: 1, ModifiedAt: gatewayTime}}}
		recordedAt := computeWriteTime(&model.Object{Version: 1, ModifiedAt: gatewayTime}, page)
		if recordedAt >= 2000 {
			return fmt.Errorf("the re-encryption records the time %d, so salvage orders it last", recordedAt)
		}
		return nil
	}
	require.NoError(t, checkOrder(1000))
	knownbug.ExpectFailure(t, checkOrder(9000))
}
