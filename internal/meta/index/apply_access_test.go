package index

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

func TestAccessKeyIsCheckedFromFormat4(t *testing.T) {
	t.Parallel()
	codes := map[model.Format]model.Code{model.Format3: "", model.Format4: model.CodeAccessDenied}
	for format, expected := range codes {
		f := newFixtureWithFormat(t, 1, format)
		put := f.buildPut(f.createBucket(model.Bucket{Name: "photos"}), "a")
		put.AccessKey = indexcmd.AccessKeyRef{ID: "revoked"}
		require.Equal(t, expected, getCode(f.commit(put).Error))
	}
}

// newRestrictedKeyFixture returns a version with originalTags, and a function that commits an update of it for an
// access key with DeniesDestruction.
func newRestrictedKeyFixture(
	t *testing.T, format model.Format, rules ...model.LifecycleRule,
) (*fixture, func(indexcmd.UpdateObject) model.Code) {
	f := newFixtureWithFormat(t, 1, format)
	bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled, Lifecycle: rules})
	restricted := &model.AccessKey{ID: "KEY", Secret: "secret", DeniesDestruction: true}
	f.requireCommit(indexcmd.Command{CreateAccessKey: restricted})
	accessKey, put := indexcmd.AccessKeyRef{ID: "KEY", CreatedAt: f.now.UnixMilli()}, f.buildPut(bucket, "photo")
	put.PutObject.Object.Attributes.Tags = originalTags
	f.requireCommit(put)
	return f, func(update indexcmd.UpdateObject) model.Code {
		update.Target = indexcmd.ObjectKey{Bucket: bucket, Key: "photo"}
		result := f.commit(indexcmd.Command{UpdateObject: &update, AccessKey: accessKey})
		f.now = f.now.Add(time.Minute) // The uploaded tags last shortest.
		return getCode(result.Error)
	}
}

var originalTags = []model.Pair{{Name: "owner", Value: "alice"}}

func TestKeyWithoutDestructionDisplacesNoFormerTags(t *testing.T) {
	t.Parallel()
	codes := map[model.Format]model.Code{model.Format5: "", model.Format6: model.CodeAccessDenied}
	for format, expected := range codes {
		f, commitUpdate := newRestrictedKeyFixture(t, format)
		setTags := func(index int) model.Code {
			tags := []model.Pair{{Name: "damage", Value: fmt.Sprint(index)}}
			return commitUpdate(indexcmd.UpdateObject{SetTags: true, Tags: tags})
		}
		for index := range model.MaxFormerAttributesCount {
			require.Empty(t, setTags(index))
		}
		require.Equal(t, expected, setTags(-1))
		for index := range 2 * model.MaxFormerAttributesCount {
			require.Empty(t, commitUpdate(indexcmd.UpdateObject{IsPublic: new(index%2 == 0)}))
		}
		oldest := f.resolveObject("photos", "photo", model.LatestVersion).History.Former[0]
		require.Equal(t, format == model.Format6, slices.Equal(originalTags, oldest.Tags))
	}
}

func TestKeyWithoutDestructionSelectsNoRuleThatExpiresVersions(t *testing.T) {
	t.Parallel()
	trash, hidden := model.Pair{Name: "state", Value: "trash"}, model.Pair{Name: "state", Value: "hidden"}
	_, commitUpdate := newRestrictedKeyFixture(t, model.Format6,
		model.LifecycleRule{ID: "all", IsEnabled: true, NoncurrentDays: 30},
		model.LifecycleRule{ID: "trash", IsEnabled: true, Tags: []model.Pair{trash}, NoncurrentDays: 1},
		model.LifecycleRule{ID: "hidden", IsEnabled: true, Tags: []model.Pair{hidden}, ExpirationDays: 1})
	require.Equal(t, model.CodeAccessDenied,
		commitUpdate(indexcmd.UpdateObject{SetTags: true, Tags: []model.Pair{trash}}))
	require.Empty(t, commitUpdate(indexcmd.UpdateObject{SetTags: true, Tags: []model.Pair{hidden}}))
}
