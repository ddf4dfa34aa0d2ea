package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/apply"
	"photostore/test/knownbug"
)

// checkIDsOfTwoBranches takes the same state twice, an hour apart. That state is elapsed after an earlier branch.
func checkIDsOfTwoBranches(t *testing.T, startBranch func(*fixture, time.Time), elapsed time.Duration) error {
	earlierTime := time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
	var versions [2]model.VersionID
	for index := range versions {
		f := newFixture(t, 1)
		bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled})
		startBranch(f, earlierTime)
		startBranch(f, earlierTime.Add(elapsed+time.Duration(index)*time.Hour))
		versions[index] = f.requireCommit(f.buildPut(bucket, "photo")).Version
	}
	if versions[0] == versions[1] {
		return fmt.Errorf("both branches assign the version ID %d", versions[0])
	}
	return nil
}

func TestKnownBugBranchesOfOneStateReuseVersionIDs(t *testing.T) {
	t.Parallel()
	for name, startBranch := range map[string]func(*fixture, time.Time){
		"restore": func(f *fixture, now time.Time) {
			require.NoError(t, f.runTransaction(f.GetPosition(), func(transaction *apply.Transaction) {
				transaction.StartLineage(now.UnixMilli(), model.RestoreBackup)
			}))
		},
		"confirmation": func(f *fixture, now time.Time) {
			f.requireCommit(indexcmd.Command{
				AbandonLogNodes: &indexcmd.AbandonLogNodes{MayHaveLostChanges: true, WallTime: now.UnixMilli()},
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, checkIDsOfTwoBranches(t, startBranch, 4*24*time.Hour))
			knownbug.ExpectFailure(t, checkIDsOfTwoBranches(t, startBranch, 24*time.Hour))
		})
	}
}
