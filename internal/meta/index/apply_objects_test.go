package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

func TestSelfCopyTakesTheTagsThatItsSourceHasAtCommit(t *testing.T) {
	t.Parallel()
	tags := []model.Pair{{Name: "state", Value: "new"}}
	for name, versioning := range map[string]model.Versioning{
		"rewrite": model.VersioningOff, "new version": model.VersioningEnabled,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			target := indexcmd.ObjectKey{
				Bucket: f.createBucket(model.Bucket{Name: "photos", Versioning: versioning}), Key: "a",
			}
			source := indexcmd.SelfCopy{
				Version: f.requireCommit(f.buildPut(target.Bucket, "a")).Version, KeepsTags: true,
			}
			buildCopy := func() indexcmd.Command {
				if versioning == model.VersioningOff {
					return indexcmd.Command{RewriteObject: &indexcmd.RewriteObject{Target: target, Source: source}}
				}
				command := f.buildPut(target.Bucket, "a")
				command.PutObject.Source = source
				return command
			}
			f.requireCommit(indexcmd.Command{
				UpdateObject: &indexcmd.UpdateObject{Target: target, SetTags: true, Tags: tags},
			})
			source.ChecksTags = true
			require.Equal(t, model.CodeUnavailable, getCode(f.commit(buildCopy()).Error), "a policy has seen no tags")
			source.ExpectedTags = tags
			f.requireCommit(buildCopy())
			require.Equal(t, tags, f.resolveObject("photos", "a", model.LatestVersion).Attributes.Tags)

			f.requireCommit(buildDelete(target.Bucket, "a", source.Version))
			f.requireRejection(model.CodePreconditionFailed, buildCopy())
		})
	}
}

func TestIDKeyIsSetOnceAndOnlyInFormat2(t *testing.T) {
	t.Parallel()
	f := newFixtureWithFormat(t, 1, model.Format1)
	setSecret := func(first byte) model.IDKey {
		f.requireCommit(indexcmd.Command{Maintenance: &indexcmd.Maintenance{SetIDSecret: &[16]byte{first}}})
		return f.GetState().IDKey
	}
	version := f.requireCommit(f.buildPut(f.createBucket(model.Bucket{Name: "photos"}), "a")).Version
	require.Zero(t, setSecret(1))
	f.requireCommit(indexcmd.Command{UpgradeFormat: model.Format2})
	expected := model.IDKey{Secret: [16]byte{2}, LastPlainID: uint64(version)}
	require.Equal(t, expected, setSecret(2))
	require.Equal(t, expected, setSecret(3))
}
