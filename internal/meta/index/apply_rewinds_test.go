package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

func (f *fixture) beginRewind(target int64, bucket, prefix string) indexcmd.BegunRewind {
	begin := &indexcmd.BeginRewind{Target: target, Bucket: bucket, Prefix: prefix}
	return *f.requireCommit(indexcmd.Command{BeginRewind: begin}).Rewind
}

func addRewind(command indexcmd.Command, rewind indexcmd.BegunRewind) indexcmd.Command {
	command.Rewind = rewind.ID
	return command
}

func (f *fixture) findRewindChanges(target int64, keys ...string) []bool {
	query := &indexquery.RewindChangesQuery{Target: target, Bucket: "photos", Keys: keys}
	return f.query(indexquery.Query{RewindChanges: query}).RewindChanges
}

func TestRewindCannotChangeAKeyThatAClientHasChanged(t *testing.T) {
	for _, versioning := range []model.Versioning{model.VersioningOff, model.VersioningEnabled} {
		f := newFixture(t, 1)
		bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: versioning})
		buildRetag := func(key string) indexcmd.Command {
			return indexcmd.Command{UpdateObject: &indexcmd.UpdateObject{
				Target: indexcmd.ObjectKey{Bucket: bucket, Key: key}, SetTags: true,
			}}
		}
		versions := map[string]model.VersionID{}
		for _, key := range []string{"put", "deleted", "removed", "retagged", "unchanged"} {
			versions[key] = f.requireCommit(f.buildPut(bucket, key)).Version
		}
		rewind := f.beginRewind(1, "", "")
		f.requireCommit(f.buildPut(bucket, "put"))
		f.requireCommit(buildDelete(bucket, "deleted", model.LatestVersion))
		f.requireCommit(buildDelete(bucket, "removed", versions["removed"]))
		f.requireCommit(buildDelete(bucket, "absent", model.NullVersion))
		f.requireCommit(buildRetag("retagged"))
		f.advanceTime(4*testGrace, time.Second) // The records of invariant I6 have expired.

		for _, key := range []string{"put", "deleted", "removed", "absent", "retagged"} {
			f.requireRejection(model.CodePreconditionFailed, addRewind(f.buildPut(bucket, key), rewind))
			f.requireRejection(model.CodePreconditionFailed,
				addRewind(buildDelete(bucket, key, model.LatestVersion), rewind))
		}
		f.requireRejection(model.CodePreconditionFailed, addRewind(buildRetag("retagged"), rewind))
		f.requireCommit(addRewind(buildRetag("unchanged"), rewind))
		f.requireCommit(addRewind(f.buildPut(bucket, "unchanged"), rewind))
		require.Equal(t, []bool{true, false}, f.findRewindChanges(1, "absent", "unchanged"))
	}
}

func TestRewindCannotCreateABucketThatAClientHasDeleted(t *testing.T) {
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	rewind := f.beginRewind(1, "", "")
	f.requireCommit(indexcmd.Command{DeleteBucket: &bucket})
	f.requireRejection(model.CodePreconditionFailed,
		addRewind(indexcmd.Command{CreateBucket: &model.Bucket{Name: "photos"}}, rewind))
	f.requireCommit(addRewind(indexcmd.Command{CreateBucket: &model.Bucket{Name: "other"}}, rewind))
}

func TestRepeatedRewindKeepsTheRecordsOfItsTarget(t *testing.T) {
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	first := f.beginRewind(1, "photos", "a/")
	f.requireCommit(f.buildPut(bucket, "a/during"))
	f.requireCommit(f.buildPut(bucket, "b/during"))
	f.requireRejection(model.CodeInvalidRequest, addRewind(f.buildPut(bucket, "b/during"), first))
	require.Equal(t, indexcmd.BegunRewind{ID: first.ID, IsResumed: true}, f.beginRewind(1, "photos", "a/"))
	f.requireCommit(indexcmd.Command{FinishRewind: &first.ID})
	f.requireCommit(f.buildPut(bucket, "a/after"))
	f.requireRejection(model.CodeInvalidRequest, addRewind(f.buildPut(bucket, "a/after"), first))

	second, other := f.beginRewind(1, "photos", ""), f.beginRewind(2, "photos", "")
	require.Equal(t, []bool{true, false, false}, f.findRewindChanges(1, "a/during", "b/during", "a/after"))
	f.requireRejection(model.CodePreconditionFailed, addRewind(f.buildPut(bucket, "a/during"), second))
	f.requireCommit(addRewind(f.buildPut(bucket, "a/during"), other))

	f.advanceTime(26*time.Hour, time.Hour)
	require.Equal(t, []bool{false}, f.findRewindChanges(1, "a/during"))
	f.requireRejection(model.CodeInvalidRequest, addRewind(f.buildPut(bucket, "a/during"), second))
}

func TestOnlyFinishedRewindsGiveWayToANewOne(t *testing.T) {
	f := newFixture(t, 1)
	var last indexcmd.BegunRewind
	for target := range int64(64) {
		last = f.beginRewind(1+target, "", "")
	}
	next := indexcmd.Command{BeginRewind: &indexcmd.BeginRewind{Target: 100}}
	f.requireRejection(model.CodeInvalidRequest, next)
	f.requireCommit(indexcmd.Command{FinishRewind: &last.ID})
	f.requireCommit(next)
}
