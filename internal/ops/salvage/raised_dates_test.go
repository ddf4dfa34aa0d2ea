package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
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

// The backup has a version from a fast gateway. Its overwrite was copied back after a first restore, and only the
// re-encryption of that copy remains for the second.
func TestKnownBugSecondRestoreLeavesTheReencryptedOverwriteOfAFutureVersion(t *testing.T) {
	backupTime := time.Unix(1_000_000, 0)
	checkCopyBack := func(clockOffset time.Duration) error {
		found := newObject(&seal.Descriptor{
			ResealedVersion: 200, FirstWrittenAt: backupTime.Add(5 * time.Minute).UnixMicro(), Summary: &model.Object{},
		}, []*piece{{records: []record{{}}}})
		upload := &model.Object{Version: 101, Attributes: found.buildVersion(1, "photos", "photo").Attributes}
		state := replay{
			targetKey: targetKey{lastRestoredID: 100, completeUntil: backupTime},
			newest:    &model.Object{Version: 1, ModifiedAt: backupTime.Add(clockOffset).UnixMilli()},
		}
		if state.precedesNewestVersion(upload) {
			return errors.New("the overwrite counts as older than the backup's version")
		}
		return nil
	}
	require.NoError(t, checkCopyBack(0))
	knownbug.ExpectFailure(t, checkCopyBack(10*time.Minute))
}

// The overwrite wrote its blob at 1990, and was committed at 2000. Only its predecessor is re-encrypted afterwards.
func TestKnownBugLaterReencryptionOfAFutureDateFollowsItsOverwrite(t *testing.T) {
	page := &indexquery.ObjectPage{
		Objects: []indexquery.ListedObject{{Version: 2, ModifiedAt: 9000}, {Version: 1, ModifiedAt: 9000}},
		Origins: []model.VersionOrigin{{TimeOffset: 7000}, {}},
	}
	var violation error
	if orderedAt := computeWriteTime(&model.Object{Version: 1, ModifiedAt: 9000}, page); orderedAt >= 1990 {
		violation = fmt.Errorf("salvage orders the re-encryption at %d, after the blob of its overwrite", orderedAt)
	}
	knownbug.ExpectFailure(t, violation)
}

// The re-encrypted version was removed before the backup, and the key was uploaded again after it, at 2000.
func TestKnownBugRemovedReencryptionOfAFutureDateHidesALaterUpload(t *testing.T) {
	isSuperseded := func(reencryptionDate int64) bool {
		later := &upload{writtenAt: 2000, last: &seal.Descriptor{}, pieces: []*piece{{}}}
		uploads := []*upload{later, {
			writtenAt: reencryptionDate, last: &seal.Descriptor{ResealedVersion: 1},
			pieces: []*piece{{records: []record{{IsIndexed: true}}}},
		}}
		slices.SortFunc(uploads, func(a, b *upload) int { return cmp.Compare(a.getEffectiveAt(), b.getEffectiveAt()) })
		markSupersededUploads(uploads)
		return later.isSuperseded
	}
	require.False(t, isSuperseded(1000))
	var violation error
	if isSuperseded(9000) {
		violation = errors.New("the upload counts as older than the removed version")
	}
	knownbug.ExpectFailure(t, violation)
}
