package deletions

import (
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestUndoPublishesNoVersionWhoseACLIsUnknown(t *testing.T) {
	c := startSmallCluster(t)
	photos, key := c.CreateVersionedBucket("photos"), "photo"
	content := photos.PutRandomObject(key, 10)
	setACL := func(acl types.ObjectCannedACL) time.Time {
		_, err := photos.Client.PutObjectAcl(t.Context(),
			&s3.PutObjectAclInput{Bucket: &photos.Name, Key: &key, ACL: acl})
		require.NoError(t, err)
		return markTime()
	}
	var privateTimes []time.Time
	for range model.MaxFormerAttributesCount + 1 {
		privateTimes = append(privateTimes, setACL(types.ObjectCannedACLPrivate))
		setACL(types.ObjectCannedACLPublicRead)
	}
	for _, target := range privateTimes {
		require.NoError(t, photos.DeleteObject(t.Context(), key))
		runUndo(t, c, target, "photos")
		photos.RequireObject(key, content)
		acl, err := photos.Client.GetObjectAcl(t.Context(), &s3.GetObjectAclInput{Bucket: &photos.Name, Key: &key})
		require.NoError(t, err)
		require.Len(t, acl.Grants, 1)
	}
}
