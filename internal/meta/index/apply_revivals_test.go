package index

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

func TestVersionWithReturnedTagsRecordsTheRewindTarget(t *testing.T) {
	for _, versioning := range []model.Versioning{model.VersioningOff, model.VersioningEnabled} {
		f := newFixture(t, 1)
		bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: versioning})
		f.requireCommit(f.buildPut(bucket, "photo"))
		f.requireCommit(addRewind(indexcmd.Command{UpdateObject: &indexcmd.UpdateObject{
			Target: indexcmd.ObjectKey{Bucket: bucket, Key: "photo"}, SetTags: true,
			Tags: []model.Pair{{Name: "location", Value: "home"}},
		}}, f.beginRewind(7, "", "")))
		assert.EqualValues(t, 7, f.resolveObject("photos", "photo", model.LatestVersion).Origin.UndoTarget, versioning)
	}
}

func TestSelfCopyKeepsTheRewindTarget(t *testing.T) {
	for _, test := range []struct {
		versioning model.Versioning
		isRewrite  bool
	}{{model.VersioningOff, true}, {model.VersioningOff, false}, {model.VersioningEnabled, false}} {
		f := newFixture(t, 1)
		bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: test.versioning})
		returned := f.requireCommit(addRewind(f.buildPut(bucket, "photo"), f.beginRewind(7, "", "")))
		selfCopy, source := f.buildPut(bucket, "photo"), indexcmd.SelfCopy{Version: returned.Version}
		selfCopy.PutObject.Source = source
		if test.isRewrite {
			selfCopy = indexcmd.Command{RewriteObject: &indexcmd.RewriteObject{
				Target: indexcmd.ObjectKey{Bucket: bucket, Key: "photo"}, Source: source,
			}}
		}
		f.requireCommit(selfCopy)
		assert.EqualValues(t, 7, f.resolveObject("photos", "photo", model.LatestVersion).Origin.UndoTarget, test)

		f.requireCommit(f.buildPut(bucket, "photo"))
		assert.Zero(t, f.resolveObject("photos", "photo", model.LatestVersion).Origin.UndoTarget, test)
	}
}
