package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

func buildPolicyUpdate(bucket model.BucketID) indexcmd.Command {
	return indexcmd.Command{UpdateBucket: &indexcmd.UpdateBucket{
		Bucket: bucket, DocumentKind: model.DocumentPolicy, Document: []byte("{}"), IsPrivatePolicy: true,
	}}
}

func TestPolicyVersionAndPrivatePoliciesNeedFormat6(t *testing.T) {
	t.Parallel()
	for format, expected := range map[model.Format]struct{ stalePut, privatePolicy model.Code }{
		model.Format5: {privatePolicy: model.CodeAccessDenied}, model.Format6: {stalePut: model.CodeUnavailable},
	} {
		f := newFixtureWithFormat(t, 1, format)
		bucket := f.createBucket(model.Bucket{Name: "photos"})
		f.requireCommit(indexcmd.Command{CreateAccessKey: &model.AccessKey{ID: "KEY", Secret: "secret"}})
		put := f.buildPut(bucket, "photo")
		put.AccessKey = indexcmd.AccessKeyRef{ID: "KEY", CreatedAt: f.now.UnixMilli()}
		f.requireCommit(buildPolicyUpdate(bucket))
		require.Equal(t, expected.stalePut, getCode(f.commit(put).Error), format)
		f.requireCommit(f.buildPut(bucket, "by-an-admin-command"))

		f.requireCommit(indexcmd.Command{UpdateBucket: &indexcmd.UpdateBucket{
			Bucket: bucket, DocumentKind: model.DocumentPublicAccessBlock,
			Document: []byte("<BlockPublicPolicy>true</BlockPublicPolicy>"),
		}})
		require.Equal(t, expected.privatePolicy, getCode(f.commit(buildPolicyUpdate(bucket)).Error), format)
	}
}

func TestUpdateThatTagsHaveAllowedFailsOnceTheyChange(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	target := indexcmd.ObjectKey{Bucket: f.createBucket(model.Bucket{Name: "photos"}), Key: "photo"}
	f.requireCommit(buildPolicyUpdate(target.Bucket))
	f.requireCommit(f.buildPut(target.Bucket, target.Key))
	tags := []model.Pair{{Name: "state", Value: "removed"}}
	update := indexcmd.Command{
		UpdateObject:  &indexcmd.UpdateObject{Target: target, SetTags: true, Tags: tags, ChecksTags: true},
		PolicyVersion: 1,
	}
	f.requireCommit(update)
	f.requireRejection(model.CodeUnavailable, update)
	update.UpdateObject.ExpectedTags = tags
	f.requireCommit(update)
}

func TestCopyFailsOnceThePolicyOfItsSourceChanges(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	target, source := f.createBucket(model.Bucket{Name: "public"}), f.createBucket(model.Bucket{Name: "private"})
	f.requireCommit(buildPolicyUpdate(target))
	put := f.buildPut(target, "copy")
	put.SourceBucket, put.PolicyVersion = source, 1
	f.requireCommit(buildPolicyUpdate(source))
	f.requireRejection(model.CodeUnavailable, put)
	put.PolicyVersion = 2
	f.requireCommit(put)
}
