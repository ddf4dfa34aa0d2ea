package salvage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
	"photostore/test/knownbug"
)

func buildUnsealedUpload(generation model.Generation) *model.Object {
	return &model.Object{
		Version: lastRestoredID + 1, Blobs: []model.BlobRef{{CRC: uint32(generation)}},
		Attributes: model.Attributes{Headers: []model.Pair{{Name: generationHeader, Value: fmt.Sprint(generation)}}},
	}
}

func planUnsealedOverwrite(generation model.Generation, point indexquery.RestorePoint) Outcome {
	return planCopies([]*model.Object{buildUnsealedUpload(generation)}, targetKey{
		versions:       []*model.Object{{Version: lastRestoredID, ModifiedAt: backupTime}},
		lastRestoredID: lastRestoredID, chain: indexquery.RestoreChain{point},
	})[0].outcome
}

func TestOnlyAGenerationOfTheBackupsHistoryDatesAnUnsealedOverwrite(t *testing.T) {
	point := indexquery.RestorePoint{Generation: 18, Kind: model.RestoreBackup}
	require.Equal(t, OutcomeCopied, planUnsealedOverwrite(19, point))
	require.Equal(t, OutcomeOlder, planUnsealedOverwrite(17, point))
	require.Equal(t, OutcomeOlder, planUnsealedOverwrite(19, indexquery.RestorePoint{Generation: 18}), "a fork")
	point.Lineage = 1
	require.Equal(t, OutcomeOlder, planUnsealedOverwrite(19, point), "the blob may be from an earlier lineage")
}

func TestUnsealedUploadsKeepTheirOrderInALaterRun(t *testing.T) {
	first, second := buildUnsealedUpload(19), buildUnsealedUpload(20)
	require.Negative(t, compareSalvagedVersions(first, second))
	steps := planCopies([]*model.Object{first}, targetKey{
		versions: []*model.Object{second}, lastRestoredID: lastRestoredID,
		linkedReceipt: new(buildLinkedReceipt(ObjectName{}, second.Version, second)),
	})
	require.Equal(t, OutcomeOlder, steps[0].outcome)
}

func TestIDsDistinguishAnOldRestoreFromAnAdoption(t *testing.T) {
	require.EqualValues(t, 2*oldRestoreIDGap, inferLastRestoredID(2*oldRestoreIDGap+5))
	require.Zero(t, inferLastRestoredID(5), "an adoption by release 0.2.0")
	require.Zero(t, inferLastRestoredID(1_700_000_000_000<<12), "a later adoption")
}

// A PUT that failed just before the backup leaves the same blob and the same backup, and must stay.
func TestKnownBugUnsealedOverwriteInTheBackupsGenerationStays(t *testing.T) {
	var violation error
	point := indexquery.RestorePoint{Generation: 18, Kind: model.RestoreBackup}
	if outcome := planUnsealedOverwrite(18, point); !outcome.IsCopied() {
		violation = fmt.Errorf("the outcome of an acknowledged overwrite is %s, expected %s", outcome, OutcomeCopied)
	}
	knownbug.ExpectFailure(t, violation)
}

func buildCopyWithSummary(summary *model.Object) *upload {
	return newObject(&seal.Descriptor{IsSalvageCopy: true, Summary: summary}, []*piece{{records: []record{{}}}})
}

func TestCopyOfALaterUnsealedUploadIsNoVersionOfTheBackup(t *testing.T) {
	point := indexquery.RestorePoint{Generation: 18, Kind: model.RestoreBackup, LastID: lastRestoredID}
	indexed := []*model.Object{{Version: lastRestoredID, ModifiedAt: backupTime, Blobs: []model.BlobRef{{}}}}
	require.Equal(t, indexed, buildCopyWithSummary(buildUnsealedUpload(18)).listResealedVersions(indexed, point))
	require.Empty(t, buildCopyWithSummary(buildUnsealedUpload(19)).listResealedVersions(indexed, point))
}

func TestCopyOfAReencryptionStandsForItsUnsealedUpload(t *testing.T) {
	countUploads := func(reencryptionID string, indexed ...*model.Object) int {
		copied := buildCopyWithSummary(&model.Object{Attributes: model.Attributes{
			Headers: []model.Pair{{Name: reencryptionsHeader, Value: reencryptionID}},
		}})
		uploads := append(assembleUnsealed([]*piece{{records: []record{{}}}}, false), copied)
		return len(removeReencryptedUnsealed(removeReencryptedDuplicates(uploads, nil), indexed,
			func(_, _ *upload) bool { return true }))
	}
	require.Equal(t, 1, countUploads("7-"))
	require.Equal(t, 2, countUploads("7-ab"), "the re-encryption of a sealed upload")
	require.Equal(t, 2, countUploads("7-", &model.Object{Version: 7}), "the re-encryption of a version of the backup")
}

// The multipart upload began after the backup, and stored only its last part. A PUT leaves the same blob.
func TestKnownBugOnlyUnsealedPartReplacesAVersion(t *testing.T) {
	var violation error
	part := assembleUnsealed([]*piece{{records: []record{{}}}}, false)[0]
	outcome := planUnsealedOverwrite(19, indexquery.RestorePoint{Generation: 18, Kind: model.RestoreBackup})
	if part.position == "" && outcome.IsCopied() {
		violation = fmt.Errorf("the outcome of a part is %s, expected a fragment", outcome)
	}
	knownbug.ExpectFailure(t, violation)
}
